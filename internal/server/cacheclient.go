package server

import (
	"context"
	"sync/atomic"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// cacheClient is a main connection that a cache has attached.
type cacheClient struct {
	main         *connection
	account      *hold.Account // of main; a validation would miss the CPU cache twice more to reach it
	stopNotice   func() bool   // of the connection's end
	forwardCount atomic.Int32
}

// attachClient answers a KindAttach.
func (l *cacheLink) attachClient(request *cachewire.Request) {
	attach, served := &request.Attach, l.hub.volume
	response := &cachewire.Response{Kind: cachewire.KindAttach, ID: request.ID}
	l.hub.server.mu.Lock()
	main := served.mainConnections[connectionKey{attach.Host, attach.MountName, attach.Instance, attach.Attempt}]
	l.hub.server.mu.Unlock()
	// Before its reassertion is complete, taking back a hold could remove that of an earlier connection.
	// A cache knows no export rules, and answers only calls that need no write access.
	if main == nil || !main.usesCaches.Load() || main.rights.Access == config.AccessNone || main.ctx.Err() != nil {
		l.stream.Enqueue(response)
		return
	}
	peer, stream := l.cachePeer, l.stream
	peer.mu.Lock()
	defer peer.mu.Unlock()
	peer.lastClientID++
	id := peer.lastClientID
	response.Client = cachewire.Client{ID: id, Session: main.link.Session.ID, IsRootHost: main.rights.IsRoot, HostKey: served.DeriveHostKey(main.host)}
	stream.Enqueue(response)
	peer.clients[id] = &cacheClient{main: main, account: main.link.Account, stopNotice: context.AfterFunc(main.ctx, func() {
		peer.removeClient(id)
		stream.Send(&cachewire.Response{Kind: cachewire.KindDetach, Client: cachewire.Client{ID: id}})
	})}
}

func (p *cachePeer) removeClient(id cachewire.ClientID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if client := p.clients[id]; client != nil {
		client.stopNotice()
		delete(p.clients, id)
	}
}

func (p *cachePeer) removeAllClients() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, client := range p.clients {
		client.stopNotice()
	}
	clear(p.clients)
}

// startForward executes, starts or declines a KindForward. e may be nil.
func (l *cacheLink) startForward(request *cachewire.Request, e *executor) {
	l.mu.RLock()
	client := l.clients[request.Forward.Client]
	l.mu.RUnlock()
	response, forwarded := &cachewire.Response{Kind: cachewire.KindForward, ID: request.ID}, &request.Forward.Call
	// Cancelled calls may still be waiting for another client, so the slots do not bound the count.
	if client != nil && forwarded.IsCacheable() && client.forwardCount.Load() < protocol.CacheSlotCount {
		if e != nil && client.tryForward(e, forwarded, &response.Forward) {
			l.stream.Enqueue(response)
			return
		}
		call := volume.NewCall()
		*call.Request = *forwarded
		client.main.prepareCall(call, metrics.ReadClock())
		client.forwardCount.Add(1)
		if l.startJob(client.main.getOwner(call.Request), l.forwardTokens, forwarded.Length, func(job *linkJob) {
			if response.Forward.IsDeclined = !client.executeForward(call, job); !response.Forward.IsDeclined {
				response.Forward.Reply = call.Reply
			}
			client.forwardCount.Add(-1)
			l.stream.EnqueueWithData(response, &response.Forward.Reply.Data, &call.Reply)
			call.Recycle()
		}) {
			return
		}
		client.forwardCount.Add(-1)
	}
	response.Forward.IsDeclined = true
	l.stream.Enqueue(response)
}

// tryForward is executeForward on a loop. It returns false instead of waiting. result refers to e.
func (client *cacheClient) tryForward(e *executor, request *protocol.Request, result *cachewire.ForwardResult) bool {
	main, call := client.main, &e.call
	call.Connection, call.Request, call.Reply, call.Arrival = main.link, request, protocol.Reply{Tag: request.Tag}, metrics.ReadClock()
	e.beginBatch()
	if !readpath.IsImmediate(request) || !main.volume.HasLease() || !client.beginForward(request) || !e.tryRead(main, call) {
		return false
	}
	result.IsDeclined = !client.finishForward(call, main.volume.HasLease)
	result.Reply = call.Reply
	return true
}

// executeForward completes the reply of call, and reports whether that may be sent.
func (client *cacheClient) executeForward(call *volume.Call, job *linkJob) bool {
	main, reply := client.main, &call.Reply
	if !client.beginForward(call.Request) {
		return false
	}
	if reply.Status, reply.Errno = main.authenticate(call.Request); reply.Errno == 0 {
		call.BeforeLogWait, call.BeforeClientWait = job.releaseVolumeToken, func() {
			job.releaseTokens()
			call.EndWork()
		}
		main.volume.Read(call)
	}
	job.releaseVolumeToken()
	main.signer.SignReply(reply)
	main.volume.CheckDisk(reply.Errno)
	return client.finishForward(call, func() bool { return main.volume.WaitForLease() == nil })
}

// beginForward takes back the holds that a validation has granted to request. It returns false if that is canceled.
func (client *cacheClient) beginForward(request *protocol.Request) bool {
	main := client.main
	return main.ctx.Err() == nil && main.cachedCalls.grantHolds(main.link.Account, protocol.CacheCall{Slot: request.Slot, Tag: request.Tag}, protocol.FileID{}, 0)
}

// finishForward follows the execution of call, and reports whether its reply may be sent.
func (client *cacheClient) finishForward(call *volume.Call, hasLease func() bool) bool {
	main, reply, id := client.main, &call.Reply, protocol.CacheCall{Slot: call.Request.Slot, Tag: call.Request.Tag}
	main.volume.RecordCall(call, call.Arrival)
	if !main.cachedCalls.adoptHolds(main.link.Account, id, reply.GrantedFile, reply.Granted) || !hasLease() {
		return false
	}
	witness := main.volume.GetWitness()
	reply.Clock, reply.Position, reply.Seal, reply.RecallCount = main.volume.ReadClock(), witness.Position, witness.Seal, main.recallCount.Load()
	return main.ctx.Err() == nil && main.volume.Err() == nil
}
