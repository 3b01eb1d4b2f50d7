package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/auth"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var errNoMainConnection = errors.New("the primary has no such main connection, or its holds are yet to be reasserted")

// attachment is a mount's main connection to one volume, as the cache knows it.
type attachment struct {
	volume *volume
	// isAttached is set, under volume.mu, after the fields below, which are constant from then on.
	isAttached, hasEnded atomic.Bool
	clientID             cachewire.ClientID
	sessionID            uint64
	isRootHost           bool
	signer               *auth.Signer
}

func (a *attachment) isUsable() bool {
	return a.isAttached.Load() && !a.hasEnded.Load() && a.volume.ctx.Err() == nil
}

// attachRequest is an OpAttach that awaits the primary.
type attachRequest struct {
	connection *mountConnection
	attachment *attachment
	number     uint32
	tag        uint64
}

// startAttachment executes an OpAttach. It keeps no part of request.
func (m *mountConnection) startAttachment(request *protocol.Request) {
	pending := &attachRequest{connection: m, attachment: &attachment{}, number: request.Attachment, tag: request.Tag}
	var hello protocol.Hello
	err := codec.Decode(request.Data, &hello)
	if err == nil {
		pending.attachment.volume, err = m.server.findVolume(hello.Volume)
	}
	if err == nil {
		err = m.addAttachment(pending.number, pending.attachment)
	}
	if err != nil {
		pending.sendReply(fmt.Errorf("attach to volume %q: %w", hello.Volume, err))
		return
	}
	v := pending.attachment.volume
	m.server.goroutines.Go(func() {
		<-v.connected
		attach := cachewire.Attach{Host: m.host, MountName: hello.MountName, Instance: hello.Instance, Attempt: hello.Attempt}
		if stream := v.startRequest(&cachewire.Request{Kind: cachewire.KindAttach, Attach: attach}, false, pending); stream != nil {
			stream.StartFlush()
		} else {
			pending.abort(nil)
		}
	})
}

func (m *mountConnection) addAttachment(number uint32, a *attachment) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.attachments == nil || m.attachments[number] != nil || len(m.attachments) >= protocol.MaxAttachmentCount {
		return fmt.Errorf("the number %d is in use, or the connection has ended or has %d attachments", number, protocol.MaxAttachmentCount)
	}
	m.attachments[number] = a
	return nil
}

// removeAttachment takes the attachment that has number, or nil.
func (m *mountConnection) removeAttachment(number uint32, a *attachment) {
	if a == nil {
		return
	}
	m.mu.Lock()
	delete(m.attachments, number)
	m.mu.Unlock()
	a.detach()
}

func (r *attachRequest) sendReply(err error) {
	reply := protocol.Reply{Tag: r.tag, Clock: monotime.Now()}
	if err != nil {
		reply.Errno, reply.Data = unix.ENOTCONN, []byte(err.Error())
	}
	r.connection.stream.Enqueue(&reply)
	r.connection.stream.StartFlush()
}

// complete implements pendingRequest.
func (r *attachRequest) complete(_ *worker, response *cachewire.Response, _ []byte) {
	a, v, client := r.attachment, r.attachment.volume, &response.Client
	if client.ID == 0 {
		r.abort(nil)
		return
	}
	v.mu.Lock()
	a.clientID, a.sessionID, a.isRootHost, a.signer = client.ID, client.Session, client.IsRootHost, auth.NewSigner(client.HostKey)
	v.attachments[client.ID] = a
	a.isAttached.Store(true)
	v.mu.Unlock()
	if a.hasEnded.Load() { // the mount has not waited
		a.detach()
	}
	r.sendReply(nil)
}

// abort implements pendingRequest.
func (r *attachRequest) abort(*replier) {
	r.connection.removeAttachment(r.number, r.attachment)
	r.sendReply(cmp.Or(context.Cause(r.attachment.volume.ctx), errNoMainConnection))
}

// detach ends the attachment, at the primary too. It may be called repeatedly.
func (a *attachment) detach() {
	a.hasEnded.Store(true)
	v := a.volume
	v.mu.Lock()
	isKnown := v.attachments[a.clientID] == a
	if isKnown {
		delete(v.attachments, a.clientID)
	}
	v.mu.Unlock()
	if isKnown {
		v.sendNotice(&cachewire.Request{Kind: cachewire.KindDetach, Client: a.clientID})
	}
}

// endClient follows the end of a main connection.
func (v *volume) endClient(id cachewire.ClientID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if a := v.attachments[id]; a != nil {
		a.hasEnded.Store(true)
		delete(v.attachments, id)
	}
}
