package diskfault

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// The names that fill the stage directory stand for the undo records of concurrent writes.
func TestLargeWriteToAPreallocatedFileNeedsNoDirectoryBlock(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client, data := m.NewClient("client"), makeData(2<<20)
		file := client.Open("file", 0)
		allocate := file.NewRequest(protocol.OpAllocate)
		allocate.Length = uint64(len(data))
		client.MustCall(allocate)
		exhaustDisk(t, m, filepath.Join(m.Options.StateDirectory, "stages"))

		for range 2 { // the second replaces data, so its record has an image
			write := file.NewRequest(protocol.OpWrite)
			write.Data = data
			client.MustCall(client.SetInPlace(write))
			content, err := os.ReadFile(m.GetPath("file"))
			require.NoError(t, err)
			require.Equal(t, data, content)
		}
	})
}
