package server

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/server/fairqueue"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// linkInputSize has room for a validation of MaxCheckCount ordinary checks.
	linkInputSize = 64 << 10
	// A link refuses fills and forwards beyond maxLinkJobCount, so that its reader never waits for them.
	maxLinkJobCount = 16 << 10
)

// cacheLink is one connection from a cache. Its reader (cachereader.go) executes attachments and
// validations, which wait for no token, and starts a goroutine for each fill or forward that may block.
type cacheLink struct {
	*cachePeer
	stream    *rpc.Conn
	jobTokens tokens
	// Those for large replies are separate, so that the fills, which serve many calls each, wait behind few forwards.
	fillTokens, forwardTokens tokens
	sendLimiter               *rpc.SendLimiter // nil on the first link
	jobs                      sync.WaitGroup   // also counts a goroutine that is the reader
	end                       context.CancelCauseFunc

	socket   *eventloop.Socket // nil unless a loop has the link
	readerMu sync.Mutex        // as in connection

	// The reader owns the rest.
	request        *cachewire.Request // read and not handled yet, or nil
	postponedCount int                // the loop's turns that have not handled request
	hasStartedJob  bool
	// These spare a validation every allocation.
	decoder        codec.Codec
	validation     cachewire.Request
	result         cachewire.Response
	checkedClients []checkedClient // one for each check
}

// ServeCacheLink serves a link from the server host, which is authenticated, until it ends.
func (s *Server) ServeCacheLink(socket net.Conn, host string) {
	l := &cacheLink{stream: rpc.NewConnSize(socket, linkInputSize), jobTokens: make(tokens, maxLinkJobCount), fillTokens: make(tokens, maxBulkCount), forwardTokens: make(tokens, maxBulkCount/4)}
	defer l.stream.Close()
	timeout := time.AfterFunc(handshakeTimeout, l.stream.Close)
	var hello cachewire.Hello
	err := l.stream.Read(&hello)
	if timeout.Stop(); err != nil {
		return
	}
	if err := s.runCacheLink(l, host, &hello); err != nil {
		s.options.Logger.Warn("refused a cache", "host", host, "error", err)
		l.stream.Send(&cachewire.Welcome{Refusal: err.Error()})
	}
}

// runCacheLink returns an error only before the Welcome.
func (s *Server) runCacheLink(l *cacheLink, host string, hello *cachewire.Hello) error {
	served := s.acquireVolumeForCache(hello.Volume)
	if served == nil {
		return fmt.Errorf("this server is not the primary of volume %q; check the cluster map", hello.Volume)
	}
	defer s.connections.Done()
	defer served.running.Done()
	peer, cursor, err := served.caches.addLink(host, hello)
	if err != nil {
		return err
	}
	defer served.caches.removeLink(peer)
	ctx, end := context.WithCancelCause(peer.ctx)
	l.cachePeer, l.end = peer, end
	if !hello.IsFirst { // it carries data, which would delay a loop's connections
		l.sendLimiter = rpc.NewSendLimiter(l.stream)
	} else if l.stream.CanAttach() {
		if l.socket, err = l.stream.Attach(s.loops.AddSocketInTurn, l); err != nil {
			end(err)
		}
	}
	l.stream.Enqueue(&cachewire.Welcome{Root: served.GetBaseID(&protocol.Location{}), Cursor: cursor})
	if err == nil {
		l.jobs.Go(func() {
			l.stream.Flush()
			l.receiveUntilEmpty()
		})
	}
	<-ctx.Done()
	if err := context.Cause(ctx); errors.Is(err, codec.ErrMalformed) {
		s.options.Logger.Warn("closed a cache's link after a malformed frame", "host", host, "error", err, "remedy", "run the same version of nelfs on both servers")
	}
	if l.stream.Close(); hello.IsFirst {
		peer.cancel()
	}
	l.readerMu.Lock()
	l.jobs.Wait()
	return nil
}

// acquireVolumeForCache returns nil, or a volume for which Detach and Close wait.
func (s *Server) acquireVolumeForCache(name string) *servedVolume {
	s.mu.Lock()
	defer s.mu.Unlock()
	served := s.volumes[name]
	if served == nil || served.Volume == nil || s.ctx.Err() != nil {
		return nil
	}
	s.connections.Add(1)
	served.running.Add(1)
	return served
}

// linkJob has the tokens of a fill or a forward.
type linkJob struct {
	// releaseVolumeToken precedes anything that a cache or a client can delay. It may be called repeatedly.
	releaseVolumeToken func()
	bulkTokens         tokens // the job has one of these, unless this is nil
}

// startJob runs execute with the tokens for a reply of replySize bytes, and then flushes. It returns false if the link has too many jobs.
func (l *cacheLink) startJob(owner fairqueue.Owner, bulkTokens tokens, replySize uint64, execute func(*linkJob)) bool {
	if !l.jobTokens.tryAcquire() {
		return false
	}
	l.hasStartedJob = true
	l.jobs.Go(func() {
		defer func() { <-l.jobTokens }()
		job := &linkJob{releaseVolumeToken: func() {}}
		defer job.releaseTokens()
		if replySize > maxSmallReplySize {
			if !bulkTokens.acquireUntil(l.ctx) {
				return
			}
			job.bulkTokens = bulkTokens
		}
		if l.sendLimiter != nil {
			l.sendLimiter.NoteOutput()
		}
		l.stream.WaitForSpace()
		if release, hasToken := l.hub.volume.reads.Acquire(l.ctx, owner); hasToken {
			job.releaseVolumeToken = release
			growStack(0)
			execute(job)
			job.releaseVolumeToken()
			l.stream.Flush()
		}
	})
	return true
}

func (j *linkJob) releaseTokens() {
	if j.releaseVolumeToken(); j.bulkTokens != nil {
		<-j.bulkTokens
		j.bulkTokens = nil
	}
}

// fillOwner is no user, since a fill serves all of them.
var fillOwner = fairqueue.Owner{UID: math.MaxUint32}

func (l *cacheLink) startFill(request *cachewire.Request) {
	response, fill := &cachewire.Response{Kind: cachewire.KindFill, ID: request.ID}, &request.Fill
	var isShared bool
	if response.Fill, isShared = l.subscription.FindSharedFill(fill); isShared {
		l.stream.Enqueue(response)
		return
	}
	isStarted := fill.Length <= protocol.MaxDataSize && l.startJob(fillOwner, l.fillTokens, fill.Length, func(job *linkJob) {
		var storage protocol.Reply
		switch fill.Kind { //nolint:exhaustive // The others have no data.
		case cachewire.FillAccount:
			job.releaseVolumeToken() // a name service may take seconds
			response.Fill = l.fillAccount(fill.UID)
		case cachewire.FillData:
			response.Fill = l.subscription.Fill(fill, storage.Allocate(int(fill.Length)))
		default:
			response.Fill = l.subscription.Fill(fill, nil)
		}
		l.stream.EnqueueWithData(response, &response.Fill.Data, &storage)
	})
	if !isStarted {
		l.stream.Enqueue(response)
	}
}

// accountLifetime only frees memory, since each validation checks the account.
const accountLifetime = time.Hour

func (l *cacheLink) fillAccount(uid uint32) cachewire.FillResult {
	account, err := l.hub.server.options.Identity.ExportAccount(uid)
	if err != nil || len(account.Groups) > protocol.MaxGroupCount || uid == 0 && !l.hub.volume.GetFiller().MayCheckRoot() {
		return cachewire.FillResult{}
	}
	return cachewire.FillResult{Position: l.hub.volume.GetFiller().Feed.GetPosition(), Lifetime: accountLifetime, Account: account}
}
