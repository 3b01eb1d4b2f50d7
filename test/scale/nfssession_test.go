//go:build ganesha

package scale_test

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The constants of RFC 7530 and RFC 5531.
const (
	nfsAccess, nfsCreate, nfsGetAttributes, nfsGetHandle = 3, 6, 9, 10
	nfsLookup, nfsPutHandle, nfsPutRoot, nfsRead         = 15, 22, 24, 25
	nfsTypeRegular, nfsTypeDirectory, nfsAccessRead      = 1, 2, 1
	rpcLastFragment                                      = 1 << 31
)

// nfsSession sends each call as one NFSv4.0 COMPOUND, without TLS, and has one call in flight.
// It creates no state on the server: an open checks access and gets the file handle, and a read has the anonymous stateid.
type nfsSession struct {
	socket     net.Conn
	input      *bufio.Reader
	xid        uint32
	fileHandle []byte // of the last open, which is the file that the load generator reads
}

func appendWords(buffer []byte, words ...uint32) []byte {
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint32(buffer, word)
	}
	return buffer
}

func appendOpaque(buffer []byte, data string) []byte {
	return append(append(appendWords(buffer, uint32(len(data))), data...), make([]byte, -len(data)&3)...)
}

// appendWalk appends the count of all operations, and those that reach path. followingCount more must follow.
func appendWalk(message []byte, path string, followingCount int) []byte {
	message = appendWords(message, uint32(strings.Count(path, "/")+2+followingCount), nfsPutRoot)
	for name := range strings.SplitSeq(path, "/") {
		message = appendOpaque(appendWords(message, nfsLookup), name)
	}
	return message
}

func (s *nfsSession) encodeRequest(request *protocol.Request) ([]byte, error) {
	// What stat needs: type, size, fileid; mode, numlinks, owner, owner_group, rawdev, space_used and three times.
	const firstMask, secondMask = 1<<1 | 1<<4 | 1<<20, 1<<1 | 1<<3 | 1<<4 | 1<<5 | 1<<9 | 1<<13 | 1<<15 | 1<<20 | 1<<21
	s.xid++
	message := appendWords(make([]byte, 4, 512), s.xid, 0, 2, 100003, 4, 1)                // a call of COMPOUND
	message = appendWords(message, 1, 20, 0, 0, request.Caller.UID, request.Caller.GID, 0) // AUTH_SYS
	message = appendWords(message, 0, 0, 0, 0)                                             // no verifier or tag; minor version 0
	switch path := request.Target.Path; request.Op {
	case protocol.OpMakeNode:
		message = appendWords(appendOpaque(appendWords(message, 2, nfsPutRoot, nfsCreate, nfsTypeDirectory), path), 0, 0)
	case protocol.OpLookup:
		message = appendWords(appendWalk(message, path, 1), nfsGetAttributes, 2, firstMask, secondMask)
	case protocol.OpAccess:
		message = appendWords(appendWalk(message, path, 1), nfsAccess, nfsAccessRead)
	case protocol.OpOpen:
		message = appendWords(appendWalk(message, path, 3), nfsGetAttributes, 2, firstMask, secondMask, nfsAccess, nfsAccessRead, nfsGetHandle)
	case protocol.OpRead:
		message = appendOpaque(appendWords(message, 2, nfsPutHandle), string(s.fileHandle))
		message = appendWords(message, nfsRead, 0, 0, 0, 0, 0, uint32(request.Offset), uint32(request.Length))
	default:
		return nil, fmt.Errorf("operation %s has no NFS encoding", request.Op)
	}
	binary.BigEndian.PutUint32(message, rpcLastFragment|uint32(len(message)-4))
	return message, nil
}

// xdrReader is the unread part of a reply.
type xdrReader []byte

func (r *xdrReader) skipWords(count int) { *r = (*r)[4*count:] }

func (r *xdrReader) readWord() uint32 {
	defer r.skipWords(1)
	return binary.BigEndian.Uint32(*r)
}

func (r *xdrReader) readOpaque() []byte {
	size := int(r.readWord())
	defer r.skipWords((size + 3) / 4)
	return (*r)[:size]
}

func (s *nfsSession) decodeReply(message xdrReader) *protocol.Reply {
	message.skipWords(6)
	reply := &protocol.Reply{Errno: unix.Errno(message.readWord())} // NFS4ERR_NOENT equals ENOENT
	if reply.Errno != 0 {
		return reply
	}
	message.readOpaque() // the tag
	for range message.readWord() {
		operation := message.readWord()
		message.skipWords(1)
		switch operation {
		case nfsGetAttributes:
			message.skipWords(int(message.readWord()))
			values := message.readOpaque()
			attributes := protocol.Attributes{Size: binary.BigEndian.Uint64(values[4:])}
			if binary.BigEndian.Uint32(values) == nfsTypeRegular {
				attributes.Mode = unix.S_IFREG
			}
			reply.Entries = []protocol.Entry{{Attributes: attributes}}
		case nfsAccess:
			if message.skipWords(1); message.readWord() != nfsAccessRead {
				reply.Errno = unix.EACCES
			}
		case nfsGetHandle:
			s.fileHandle = slices.Clone(message.readOpaque())
		case nfsRead:
			message.skipWords(1)
			reply.Data = message.readOpaque()
		}
	}
	return reply
}

func (s *nfsSession) Call(request *protocol.Request) (*protocol.Reply, error) {
	encoded, err := s.encodeRequest(request)
	if err != nil {
		return nil, err
	}
	var header [4]byte
	_, writeErr := s.socket.Write(encoded)
	_, headerErr := io.ReadFull(s.input, header[:])
	message := make([]byte, binary.BigEndian.Uint32(header[:])&^rpcLastFragment)
	_, bodyErr := io.ReadFull(s.input, message)
	if err := errors.Join(writeErr, headerErr, bodyErr); err != nil {
		return nil, err
	}
	return s.decodeReply(message), nil
}

func (s *nfsSession) Release(protocol.FileID, protocol.HoldSet) {}

func (s *nfsSession) Close() { _ = s.socket.Close() }
