package conformance

import (
	"maps"
	"slices"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

// TestPosixtest runs go-fuse's suite, on XFS because ext4 has no room for its
// large extended attribute.
func TestPosixtest(t *testing.T) {
	cluster := dirpair.StartCluster(t, testcluster.Options{FileSystem: "xfs"})
	for _, name := range slices.Sorted(maps.Keys(posixtest.All)) {
		// go-fuse excludes these two as well. The first fails on a local disk. The
		// second opens a system file; checkFileReplacedBySymlink is its equivalent.
		if name == "FcntlFlockLocksFile" || name == "OpenSymlinkRace" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Cleanup(func() {
				if t.Skipped() {
					t.Error("the test skipped itself because a feature is missing")
				}
			})
			posixtest.All[name](t, dirpair.NewMounted(t, cluster).A)
		})
	}
}
