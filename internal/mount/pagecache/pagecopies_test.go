package pagecache

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// fileServer answers the reads of one file.
type fileServer struct {
	Client
	data        []byte
	version     uint64
	isCongested bool
	lengths     []uint64 // of the replies
}

func (s *fileServer) ShouldSplitRead(uint64) bool { return true }
func (s *fileServer) IsLinkCongested() bool       { return s.isCongested }

func (s *fileServer) ReadParts(request *protocol.Request, _ uint64, _ []byte) (*protocol.Reply, client.ReadTail, error) {
	size := uint64(len(s.data))
	data := bytes.Clone(s.data[min(size, request.Offset):min(size, request.Offset+request.Length)])
	s.lengths = append(s.lengths, uint64(len(data)))
	return &protocol.Reply{Offset: s.version, Data: data}, client.ReadTail{}, nil
}

func (s *fileServer) setContent(version uint64, size int) {
	s.version, s.data = version, make([]byte, size)
	for index := range s.data {
		s.data[index] = byte((uint64(index) + version) % 251)
	}
}

// startFileServer returns a function that reads pages, checks them, and returns the sizes of the replies.
func startFileServer(t *testing.T, server *fileServer) (read func(offset, length uint64) []uint64) {
	m, file := importMappedFile()
	m.client = server
	c, _, _ := m.getFilePages(file)
	return func(offset, length uint64) []uint64 {
		server.lengths = nil
		request := &protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache, Offset: offset, Length: length}
		request.Target.Base.ID.Inode = 2
		reply, status := m.readWithCopies(&inode.Handle{Node: file}, c, request, make([]byte, length))
		require.Equal(t, fuse.OK, status)
		require.Equal(t, server.version, reply.Offset)
		require.True(t, bytes.Equal(server.data[offset:min(offset+length, uint64(len(server.data)))], reply.Data))
		return server.lengths
	}
}

func TestDroppedPagesCrossCongestedLinkOnce(t *testing.T) {
	const page = 4096
	server := &fileServer{isCongested: true}
	server.setContent(1, 10*page+100)
	read := startFileServer(t, server)
	require.Equal(t, []uint64{2 * page}, read(4*page, 2*page))
	require.Equal(t, []uint64{0}, read(4*page, 2*page), "the server must confirm the version")
	require.Equal(t, []uint64{2 * page}, read(2*page, 3*page))
	require.Equal(t, []uint64{page + 100}, read(9*page, 2*page))
	require.Equal(t, []uint64{0}, read(10*page, page))
	require.Equal(t, []uint64{3 * page}, read(3*page, 7*page))
	require.Equal(t, []uint64{0}, read(2*page, 9*page))
}

func TestCopiesOfChangedFileAreNotUsed(t *testing.T) {
	server := &fileServer{isCongested: true}
	server.setContent(1, 8192)
	read := startFileServer(t, server)
	read(0, 4096)
	server.setContent(3, 8192)
	require.Equal(t, []uint64{4096, 8192}, read(0, 8192))
	server.setContent(0, 8192) // a file that has just changed has no version
	require.Equal(t, []uint64{0, 8192}, read(0, 8192))
	require.Equal(t, []uint64{8192}, read(0, 8192))
}

func TestUncongestedLinkNeedsNoCopies(t *testing.T) {
	server := new(fileServer)
	server.setContent(1, 4096)
	read := startFileServer(t, server)
	read(0, 4096)
	require.Equal(t, []uint64{4096}, read(0, 4096))
}

func TestPageCopiesAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var copies pageCopies
		data := make([]byte, 1<<20)
		hasCopy := func(index uint64) bool {
			version, _, _ := copies.copyTo(make([]byte, 1), protocol.FileID{}, index<<20)
			return version != 0
		}
		for index := range uint64(maxPageCopySize>>20 + 1) {
			copies.add(pageCopy{version: 1, offset: index << 20, data: data})
		}
		require.False(t, hasCopy(0))
		require.True(t, hasCopy(1))
		time.Sleep(pageCopyLifetime + time.Second)
		require.False(t, hasCopy(1))
	})
}
