package replica

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The copy reads the first part of a write whose client then stays silent, so that the write is undone.
func TestCatchUpDropsThePartsOfAnUndoneWrite(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	c := newCaller(t, p.volume, "writer")
	file, ok := c.create("file")
	require.True(t, ok)
	old := makeData(5000)
	require.Zero(t, c.call(file.NewAppend(old)).Errno)
	p.resetConnections(true)
	p.startStandby(0) // now, since that can take longer than the write waits for a part
	write := file.NewRequest(protocol.OpWrite)
	write.Mode, write.StageID, write.Length = protocol.WriteInPlace, 1, 2*protocol.MaxDataSize
	part, result := *write, make(chan unix.Errno, 1)
	go func() { result <- c.call(write).Errno }()
	part.Op, part.Data = protocol.OpStage, makeData(protocol.MaxDataSize)
	require.Eventually(t, func() bool { return c.call(&part).Errno == 0 }, hangTimeout, time.Millisecond)

	p.resetConnections(false)
	p.waitUntil("the copy has the part", func() bool {
		copied, _ := os.ReadFile(p.disks[1].GetPath("file")) // it may be absent
		return bytes.Equal(copied, part.Data)
	})
	require.Equal(t, unix.ESTALE, <-result)
	p.waitUntilInSync()
	p.requireIdentical()
	copied, err := os.ReadFile(p.disks[1].GetPath("file"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(old, copied))
}
