package fusefs

import (
	"crypto/rand"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadIntoMappingSurvivesDropOfItsPages(t *testing.T) {
	const size, sourceOffset = 3 << 12, 100
	m := startObservedMount(t)
	content := make([]byte, sourceOffset+size)
	rand.Read(content)
	writeFile(t, m.remote+"/source", string(content))
	source := openFile(t, m.path+"/source", unix.O_RDONLY)
	reads := map[string]func(buffer []byte) (int, error){
		"read":  func(buffer []byte) (int, error) { return unix.Read(source, buffer) },
		"pread": func(buffer []byte) (int, error) { return unix.Pread(source, buffer, sourceOffset) },
		// The kernel sends two requests for these 384 buffers.
		"readv": func(buffer []byte) (int, error) { return unix.Readv(source, slices.Collect(slices.Chunk(buffer, 32))) },
	}
	drops := map[string]func(name string, target int){
		"remote read": func(name string, _ int) {
			_, err := os.ReadFile(m.remote + name)
			assert.NoError(t, err)
		},
		"mmap": func(_ string, target int) {
			mapping, err := unix.Mmap(target, 0, size, unix.PROT_READ, unix.MAP_SHARED)
			assert.NoError(t, err)
			assert.NoError(t, unix.Munmap(mapping))
		},
	}
	for readName, read := range reads {
		for dropName, drop := range drops {
			name := "/" + readName + " beside " + dropName
			writeFile(t, m.remote+name, string(make([]byte, size)))
			target := openFile(t, m.path+name, unix.O_RDWR)
			mapping := mapFile(t, target, size, unix.PROT_READ|unix.PROT_WRITE)
			clear(mapping) // so that the held call is the read, and no fault
			_, err := unix.Seek(source, sourceOffset, io.SeekStart)
			require.NoError(t, err)
			m.runDuringCall("", func() { drop(name, target) })
			count, err := read(mapping)
			require.NoError(t, err, name)
			require.Equal(t, size, count, name)
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			assert.True(t, readFile(t, m.remote+name) == string(content[sourceOffset:]), "%s: the target differs from the source", name)
		}
	}
}

func TestSplitReadIntoMappingEndsWithTheSource(t *testing.T) {
	const sourceSize, bufferOffset, targetSize = 2<<20 + 5000, 7, 4 << 20
	first, second := startMounts(t)
	expected := make([]byte, targetSize)
	writeFile(t, first+"/target", string(expected))
	content := expected[bufferOffset:][:sourceSize]
	rand.Read(content)
	writeFile(t, first+"/source", string(content))
	mapping := mapFile(t, openFile(t, first+"/target", unix.O_RDWR), targetSize, unix.PROT_READ|unix.PROT_WRITE)
	count, err := unix.Read(openFile(t, first+"/source", unix.O_RDONLY), mapping[bufferOffset:])
	require.NoError(t, err)
	require.Equal(t, sourceSize, count)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	require.True(t, readFile(t, second+"/target") == string(expected), "the target differs from the source")
}
