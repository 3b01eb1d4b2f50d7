package server

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// signer authenticates the nodes and handles of one host and volume. A file ID
// is exactly one AES block, so its encryption is a MAC; a reply has one for each
// component of its path. A handle has any length, and gets an HMAC.
type signer struct {
	nodeCipher cipher.Block

	// A sync.Pool of states would miss on most calls with thousands of connections.
	mu       sync.Mutex
	mac      hash.Hash
	buffer   []byte
	expected protocol.Node // a local one would be allocated
}

func newSigner(key []byte) *signer {
	mac := hmac.New(sha256.New, key)
	// No handle is empty, so no client gets any part of this HMAC. AES accepts its size.
	nodeCipher, _ := aes.NewCipher(mac.Sum(nil))
	return &signer{nodeCipher: nodeCipher, mac: mac}
}

func (s *signer) signNode(node *protocol.Node) {
	block := node.Authenticator[:]
	binary.LittleEndian.PutUint64(block, node.ID.Inode)
	binary.LittleEndian.PutUint64(block[8:], node.ID.Generation)
	s.nodeCipher.Encrypt(block, block)
}

func (s *signer) signHandle(file protocol.FileID, handle *protocol.Handle) protocol.Authenticator {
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

func (s *signer) isAuthenticNode(claimed protocol.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expected.ID = claimed.ID
	s.signNode(&s.expected)
	return hmac.Equal(claimed.Authenticator[:], s.expected.Authenticator[:])
}

func (s *signer) isAuthenticHandle(file protocol.FileID, claimed *protocol.Handle) bool {
	expected := s.signHandle(file, claimed)
	return hmac.Equal(claimed.Authenticator[:], expected[:])
}

func (s *signer) signReply(reply *protocol.Reply) {
	for index := range reply.Entries {
		s.signNode(&reply.Entries[index].Node)
	}
	if reply.Handle != nil {
		reply.Handle.Authenticator = s.signHandle(reply.GetLastEntry().Node.ID, reply.Handle)
	}
}

// authenticate checks what does not change between a request's retransmissions,
// so it may precede the reply table.
func (c *connection) authenticate(request *protocol.Request) (protocol.Status, unix.Errno) {
	for _, location := range [...]*protocol.Location{&request.Target, request.Destination} {
		if location != nil && location.Base != (protocol.Node{}) && !c.signer.isAuthenticNode(location.Base) {
			return refuseUnauthentic()
		}
	}
	if handle := request.Handle; handle != nil {
		if !request.Op.TakesHandle() {
			return protocol.StatusExecuted, unix.EINVAL
		}
		if !c.signer.isAuthenticHandle(c.volume.GetBaseID(&request.Target), handle) {
			return refuseUnauthentic()
		}
	}
	if request.LockSession != 0 && request.LockSession != c.link.Session.ID {
		return protocol.StatusExecuted, unix.EIO
	}
	return protocol.StatusExecuted, 0
}

// refuseUnauthentic never gives a plain ESTALE, for which a mount shows a directory as removed and empty.
func refuseUnauthentic() (protocol.Status, unix.Errno) {
	return protocol.StatusUnauthentic, unix.ESTALE
}

// findClaim returns whom a request claims to run as: its caller, or its handle's opener. If isSquashed, it runs as the anonymous user instead.
func (c *connection) findClaim(request *protocol.Request) (claimed *protocol.Credentials, isSquashed bool) {
	claimed = &request.Caller
	if request.Handle != nil {
		claimed = &request.Handle.Opener
	}
	return claimed, claimed.IsAnonymous() && request.Handle != nil || claimed.UID == 0 && !c.isRootHost
}

func makeSquashedUser(claimed *protocol.Credentials) volume.User {
	anonymous := protocol.Credentials{UID: protocol.AnonymousID, GID: protocol.AnonymousID}
	return volume.User{User: identity.User{Granted: anonymous}, HasShrunk: !claimed.IsAnonymous()}
}

// listedAnonymousGroups grants nothing, but tells a listed user's handles from a squashed root's.
var listedAnonymousGroups = []uint32{protocol.AnonymousID}

func makeListedUser(user identity.User) volume.User {
	if user.Granted.IsAnonymous() {
		user.Granted.Groups = listedAnonymousGroups
	}
	return volume.User{User: user, HasShrunk: user.Claimed != nil}
}

// resolveUser returns whom a request runs as.
func (c *connection) resolveUser(request *protocol.Request) (volume.User, error) {
	claimed, isSquashed := c.findClaim(request)
	if isSquashed {
		return makeSquashedUser(claimed), nil
	}
	user, err := c.server.options.Identity.Resolve(*claimed)
	return makeListedUser(user), err
}

// tryResolveUser is resolveUser, and returns false instead of blocking or refusing.
func (c *connection) tryResolveUser(request *protocol.Request, users *identity.Snapshot) (volume.User, bool) {
	claimed, isSquashed := c.findClaim(request)
	if isSquashed {
		return makeSquashedUser(claimed), true
	}
	user, isResolved := users.TryResolve(claimed)
	return makeListedUser(user), isResolved
}
