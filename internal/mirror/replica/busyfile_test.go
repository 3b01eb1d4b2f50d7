package replica

import (
	"cmp"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// On XFS a direct read gives EIO if it meets a delayed allocation.
func TestSummaryOfABusyFileHasNoError(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	created, _ := newCaller(t, p.volume, "caller").create("file")
	file := openFile(t, p.disks[0].GetPath("file"), os.O_RDWR)
	data := makeData(300000)
	changeFile := func() error {
		size, err := file.Seek(0, unix.SEEK_END)
		switch offset := rand.N(size + 5000); {
		case err != nil:
		case size > 2<<20 || rand.N(4) == 0:
			err = file.Truncate(offset / 2)
		case rand.N(3) == 0:
			err = unix.Fallocate(int(file.Fd()), 0, offset, 9000)
		default:
			_, err = file.WriteAt(data[:[]int{100, 5000, 70000, len(data)}[rand.N(4)]], []int64{offset, size}[rand.N(2)])
		}
		return err
	}
	for range 500 {
		var writer errgroup.Group
		writer.Go(func() error { return cmp.Or(changeFile(), changeFile(), changeFile()) })
		err := p.volume.GetTree().Summarize([]protocol.FileID{created.Node.ID}, new([]treecopy.Summary))
		require.NoError(t, cmp.Or(writer.Wait(), err))
	}
}
