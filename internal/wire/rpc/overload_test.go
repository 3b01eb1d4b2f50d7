package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadTimeExcludesPausesAndShortQueues(t *testing.T) {
	var meter overloadMeter
	meter.addSample(time.Second, minOverloadCount-1)
	meter.addSample(2*time.Second, minOverloadCount)
	meter.addSample(time.Second, minOverloadCount) // overtaken
	meter.addSample(3*time.Second, minOverloadCount)
	meter.addSample(13*time.Second, minOverloadCount)
	require.EqualValues(t, 2*time.Second, meter.total.Load())
}
