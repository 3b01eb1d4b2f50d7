// Package auth decides whether a request's nodes and handle are authentic, and whom it runs as.
// A volume's primary and its caches share it, so that their verdicts are equal.
package auth

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Signer authenticates the nodes and handles of one host and volume. A file ID
// is exactly one AES block, so its encryption is a MAC; a reply has one for each
// component of its path. A handle has any length, and gets an HMAC.
type Signer struct {
	nodeCipher cipher.Block

	// A sync.Pool of states would miss on most calls with thousands of connections.
	mu       sync.Mutex
	mac      hash.Hash
	buffer   []byte
	expected protocol.Node // a local one would be allocated
}

// NewSigner takes the key that the volume has derived for the host.
func NewSigner(key []byte) *Signer {
	mac := hmac.New(sha256.New, key)
	// No handle is empty, so no client gets any part of this HMAC. AES accepts its size.
	nodeCipher, _ := aes.NewCipher(mac.Sum(nil))
	return &Signer{nodeCipher: nodeCipher, mac: mac}
}

func (s *Signer) signNode(node *protocol.Node) {
	block := node.Authenticator[:]
	binary.LittleEndian.PutUint64(block, node.ID.Inode)
	binary.LittleEndian.PutUint64(block[8:], node.ID.Generation)
	s.nodeCipher.Encrypt(block, block)
}

func (s *Signer) signHandle(file protocol.FileID, handle *protocol.Handle) protocol.Authenticator {
	s.mu.Lock()
	defer s.mu.Unlock()
	order := binary.LittleEndian
	input := order.AppendUint64(order.AppendUint64(s.buffer[:0], file.Inode), file.Generation)
	input = order.AppendUint32(order.AppendUint32(order.AppendUint32(input, handle.Access), handle.Opener.UID), handle.Opener.GID)
	for _, group := range handle.Opener.GetEncodedGroups() {
		input = order.AppendUint32(input, group)
	}
	s.mac.Reset()
	s.mac.Write(input)
	s.buffer = s.mac.Sum(input[:0])
	return protocol.Authenticator(s.buffer)
}

func (s *Signer) isAuthenticNode(claimed protocol.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expected.ID = claimed.ID
	s.signNode(&s.expected)
	return hmac.Equal(claimed.Authenticator[:], s.expected.Authenticator[:])
}

func (s *Signer) isAuthenticHandle(file protocol.FileID, claimed *protocol.Handle) bool {
	expected := s.signHandle(file, claimed)
	return hmac.Equal(claimed.Authenticator[:], expected[:])
}

// SignReply fills in the authenticators of reply.
func (s *Signer) SignReply(reply *protocol.Reply) {
	for index := range reply.Entries {
		s.signNode(&reply.Entries[index].Node)
	}
	if reply.Handle != nil {
		reply.Handle.Authenticator = s.signHandle(reply.GetLastEntry().Node.ID, reply.Handle)
	}
}

// Authenticate checks what does not change between a request's retransmissions, so it may precede
// the reply table. root is the volume's root directory, and sessionID the session that has sent request.
func (s *Signer) Authenticate(request *protocol.Request, root protocol.FileID, sessionID uint64) (protocol.Status, unix.Errno) {
	for _, location := range [...]*protocol.Location{&request.Target, request.Destination} {
		if location != nil && location.Base != (protocol.Node{}) && !s.isAuthenticNode(location.Base) {
			return refuseUnauthentic()
		}
	}
	if handle := request.Handle; handle != nil {
		if !request.Op.TakesHandle() {
			return protocol.StatusExecuted, unix.EINVAL
		}
		if !s.isAuthenticHandle(cmp.Or(request.Target.Base.ID, root), handle) {
			return refuseUnauthentic()
		}
	}
	if request.LockSession != 0 && request.LockSession != sessionID {
		return protocol.StatusExecuted, unix.EIO
	}
	return protocol.StatusExecuted, 0
}

// refuseUnauthentic never gives a plain ESTALE, for which a mount shows a directory as removed and empty.
func refuseUnauthentic() (protocol.Status, unix.Errno) {
	return protocol.StatusUnauthentic, unix.ESTALE
}
