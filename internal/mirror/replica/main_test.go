package replica

import (
	"flag"
	"log"
	"testing"
)

// maxParallelTestCount keeps the tests from stalling each other. Each formats and flushes two
// disks, and a primary drops a standby that is silent for silenceTimeout. -parallel overrides it.
const maxParallelTestCount = "6"

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", maxParallelTestCount); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
