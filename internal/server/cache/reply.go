package cache

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// A reply with minBulkSize bytes of data or more is copied, encrypted and sent by a goroutine of its
	// connection, once that has space. At most maxBulkCount wait for that, and further ones are declined.
	minBulkSize, maxBulkCount = 48 << 10, 128
	// minJobCallCount replies take several times as long to send as a thread takes to wake.
	minJobCallCount = 16
)

// replier sends replies. One goroutine at a time uses it.
type replier struct {
	unflushed []*rpc.Conn

	// These spare allocations.
	decoder codec.Codec
	reply   protocol.Reply
	entries []protocol.Entry
	handle  protocol.Handle
	listing listing
	data    []byte
}

func (r *replier) addUnflushed(stream *rpc.Conn) {
	if count := len(r.unflushed); count == 0 || r.unflushed[count-1] != stream {
		r.unflushed = append(r.unflushed, stream)
	}
}

func (r *replier) flushStreams() {
	for _, stream := range r.unflushed {
		stream.StartFlush()
	}
	clear(r.unflushed)
	r.unflushed = r.unflushed[:0]
}

// sendReply enqueues reply for the next flushStreams, and frees c.
func (r *replier) sendReply(c *call, reply *protocol.Reply) {
	reply.Tag, reply.Clock, reply.AllowsSecondary = c.request.Tag, monotime.Now(), false
	c.connection.stream.EnqueueReply(reply)
	r.addUnflushed(c.connection.stream)
	c.free()
}

// declineCall makes the mount ask the primary. The mount also cancels the call there, which takes back its holds.
func (r *replier) declineCall(c *call, errno unix.Errno) {
	if a := c.attachment; a != nil {
		a.volume.declineCount.Add(1)
	}
	r.reply = protocol.Reply{Status: protocol.StatusDeclined, Errno: errno}
	r.sendReply(c, &r.reply)
}

// sendAnswers takes calls that have passed their validation. It spreads many of them over the CPUs, by connection.
func (w *worker) sendAnswers(passed []*call) {
	shareCount := uint64(max(1, min(len(passed)/minJobCallCount, w.server.loopCount)))
	w.jobs = w.jobs[:0]
	for range shareCount - 1 {
		job, _ := replyJobs.Get().(*replyJob)
		w.jobs = append(w.jobs, job)
	}
	own := slices.DeleteFunc(passed, func(c *call) bool {
		index := c.connection.number % shareCount
		if index > 0 {
			w.jobs[index-1].calls = append(w.jobs[index-1].calls, c)
		}
		return index > 0
	})
	for _, job := range w.jobs {
		w.hasStartedJob = true
		w.server.goroutines.Add(1)
		go job.run(w.server)
	}
	for _, c := range own {
		w.sendOrQueueAnswer(c)
	}
}

// replyJob is one CPU's share of the replies of a validation.
type replyJob struct {
	replier
	calls []*call
}

var replyJobs = sync.Pool{New: func() any { return new(replyJob) }}

func (j *replyJob) run(s *Server) {
	defer s.goroutines.Done()
	for _, c := range j.calls {
		j.sendOrQueueAnswer(c)
	}
	j.flushStreams()
	clear(j.calls)
	j.calls = j.calls[:0]
	replyJobs.Put(j)
}

func (r *replier) sendOrQueueAnswer(c *call) {
	if c.answer.size >= minBulkSize {
		r.queueBulkReply(c)
	} else {
		r.sendReply(c, r.buildReply(c))
	}
}

func (r *replier) queueBulkReply(c *call) {
	m := c.connection
	m.mu.Lock()
	queuedCount := len(m.bulkQueue)
	if queuedCount < maxBulkCount {
		m.bulkQueue = append(m.bulkQueue, c)
	}
	m.mu.Unlock()
	switch queuedCount {
	case 0:
		m.server.goroutines.Go(m.sendBulkReplies)
	case maxBulkCount:
		r.declineCall(c, 0)
	}
}

// waitForBulkTurn keeps the senders of large replies out of the run queue, except one for each loop. Otherwise a call to the
// server's own volumes would wait there behind one for each mount. A sender has no token while its mount can delay it.
func (s *Server) waitForBulkTurn() {
	s.bulkTokens <- struct{}{}
	runtime.Gosched() // to the end of the run queue, and not ahead of it like a goroutine that was just woken
	<-s.bulkTokens
}

// sendBulkReplies returns once the queue is empty.
func (m *mountConnection) sendBulkReplies() {
	var r replier
	for isEmpty := false; !isEmpty; {
		m.mu.Lock()
		c := m.bulkQueue[0]
		m.mu.Unlock()
		m.stream.WaitForSpace()
		m.server.waitForBulkTurn()
		reply := c.forwardedReply
		if reply == nil {
			reply = r.buildReply(c)
		}
		r.sendReply(c, reply)
		m.stream.Flush()
		m.mu.Lock()
		m.bulkQueue = slices.Delete(m.bulkQueue, 0, 1)
		isEmpty = len(m.bulkQueue) == 0
		m.mu.Unlock()
	}
}

// buildReply returns the signed reply for the answer of c. It is valid until the replier's next one.
func (r *replier) buildReply(c *call) *protocol.Reply {
	a, request, reply := &c.answer, &c.request, &r.reply
	last := a.getLastInode()
	*reply = protocol.Reply{RecallCount: c.recallCount, IsPopular: a.isPopular}
	m := c.connection
	defer m.server.Hits.Record(Caller{c.getVolume().name, m.host, m.number}, request, reply, c.arrival)
	if request.IsTimed {
		reply.Timing = &protocol.Timing{Server: metrics.ReadClock() - c.arrival}
	}
	if a.holds != 0 {
		reply.Granted, reply.GrantedFile = a.holds, last.ID
	}
	switch {
	case request.Op == protocol.OpRead:
		r.addData(c)
		return reply
	case request.Op == protocol.OpReadDirectory:
		r.addListing(c)
		return reply
	case a.outcome == outcomeAbsent:
		reply.Errno = unix.ENOENT
	case a.outcome == outcomeSymlink:
		reply.Status, reply.Errno, reply.Data = protocol.StatusSymlink, unix.ELOOP, last.Target
	case request.Op == protocol.OpReadLink:
		reply.Data = last.Target
	case request.Op == protocol.OpOpen:
		r.handle, reply.Handle = protocol.Handle{Access: unix.R_OK, Opener: a.opener}, &r.handle
	}
	described := a.inodes
	if request.Target.Path != "" {
		described = described[1:]
	}
	r.entries = r.entries[:0]
	for _, inode := range described {
		r.entries = append(r.entries, fscall.MakeEntry(inode.Value.ID, inode.Value.Attributes))
	}
	reply.Entries, reply.FollowedTargets = r.entries, a.symlinks.Targets
	c.attachment.signer.SignReply(reply)
	return reply
}

// copyBlobs returns the bytes of the answer, which start at offset in its first blob.
func (r *replier) copyBlobs(a *answer, offset int) (data []byte) {
	if a.size >= minBulkSize {
		data = r.reply.Allocate(a.size)
	} else {
		r.data = slices.Grow(r.data[:0], a.size)
		data = r.data[:a.size]
	}
	remaining := data
	for _, blob := range a.blobs {
		remaining, offset = remaining[blob.CopyTo(remaining, offset):], 0
	}
	return data
}

func (r *replier) addData(c *call) {
	request, reply := &c.request, &r.reply
	reply.Data = r.copyBlobs(&c.answer, int(request.Offset%blockSize))
	if request.Mode != 0 {
		reply.Count, reply.Offset = c.dataVersion, c.answer.getLastInode().PageVersion
	}
}

func (r *replier) addListing(c *call) {
	r.listing = r.listing[:0]
	_ = r.decoder.DecodeBorrowed(r.copyBlobs(&c.answer, 0), &r.listing) // the cache's own encoding is well-formed
	r.reply.Listing = r.listing
}

// listing is the encoding of a part of a directory in the store.
type listing []protocol.DirectoryEntry

// Code implements codec.Message.
func (l *listing) Code(c *codec.Codec) {
	for index := range codec.List(c, (*[]protocol.DirectoryEntry)(l), protocol.MaxDataSize) {
		(*l)[index].Code(c)
	}
}
