package largewrite

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/sys/membuffer"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxDuplicatePartCount is how many repeated parts show that a client is still sending. It repeats those that were in flight.
const maxDuplicatePartCount = 16

// partReceiver passes the OpStage calls of a large write to its mutation.
type partReceiver struct {
	file    protocol.FileID
	length  uint64
	parts   chan *protocol.Request
	results chan error    // one for each part that was received
	ended   chan struct{} // closed once no part will be received
}

// acceptPartFunc takes a new part, after which receivedSize bytes have crossed the network in networkTime.
type acceptPartFunc func(part *protocol.Request, receivedSize uint64, networkTime time.Duration) error

// receiveParts gives accept each part of call's write of length bytes once. It gives ESTALE if the client is silent for visibility.MaxPartGap.
func (m *Manager) receiveParts(call *fscall.Call, file protocol.FileID, length uint64, accept acceptPartFunc) (err error) {
	r := &partReceiver{file: file, length: length, parts: make(chan *protocol.Request), results: make(chan error), ended: make(chan struct{})}
	key := StageKey{call.Session.ID, call.Request.StageID}
	m.receivers.Store(key, r) // it may replace that of an earlier connection
	defer close(r.ended)
	defer m.receivers.CompareAndDelete(key, r)
	call.BeforeClientWait()
	defer call.ResumeWork()

	timeout := time.NewTimer(visibility.MaxPartGap)
	defer timeout.Stop()
	isReceived, duplicateCount := map[uint64]bool{}, 0
	var networkTime time.Duration
	for receivedSize := uint64(0); err == nil && receivedSize < length; {
		waitStart := time.Now()
		select {
		case <-m.Lifecycle.Done():
			return m.Lifecycle.Err()
		case <-timeout.C:
			return unix.ESTALE
		case part := <-r.parts:
			networkTime += time.Since(waitStart)
			if !isReceived[part.Offset] {
				isReceived[part.Offset] = true
				receivedSize += uint64(len(part.Data))
				err = accept(part, receivedSize, networkTime)
				timeout.Reset(visibility.MaxPartGap)
			} else if duplicateCount++; duplicateCount <= maxDuplicatePartCount {
				timeout.Reset(visibility.MaxPartGap)
			}
			if err != nil || receivedSize == length { // before the reply, after which the client asks again
				m.receivers.CompareAndDelete(key, r)
			}
			r.results <- err
		}
	}
	return err
}

// deliverPart gives an OpStage to its write, or ESTALE if that is not
// receiving parts. A request without data asks only that.
func (m *Manager) deliverPart(call *fscall.Call) error {
	part := call.Request
	value, _ := m.receivers.Load(StageKey{call.Session.ID, part.StageID})
	r, ok := value.(*partReceiver)
	switch {
	case !ok || r.file != m.Resolver.GetBaseID(&part.Target):
		return unix.ESTALE
	case len(part.Data) == 0:
		return nil
	case part.Offset%protocol.MaxDataSize != 0 || part.Offset >= r.length || uint64(len(part.Data)) != min(protocol.MaxDataSize, r.length-part.Offset):
		return unix.EINVAL
	}
	select {
	case r.parts <- part:
		if err := <-r.results; !errors.Is(err, fscall.ErrPostponed) {
			return err
		}
	case <-r.ended:
	}
	return unix.ESTALE
}

// yieldWriteLock returns the error that ends w, so that its data crosses the network without the
// file's lock: into memory, or else into a stage. It returns nil if the server has room for neither.
func (w *InPlaceWrite) yieldWriteLock() error {
	m, call, file := w.manager, w.call, w.File
	buffer, err := membuffer.Allocate(w.length)
	if err != nil {
		if usage, err := m.Tree.GetUsage(); err == nil && usage.AvailableBlockCount*usage.BlockSize >= 2*w.length {
			return unix.EEXIST
		}
		return nil
	}
	call.ClientWait.WriteBuffer = buffer
	return call.Postpone(func() error {
		call.UnlockPages(m.Keys)
		call.ClientWait.Deadline = time.Time{} // the transfer is no wait for another client
		return m.receiveParts(call, file, uint64(len(buffer)), func(part *protocol.Request, _ uint64, _ time.Duration) error {
			if m.View.Gate.IsLate(call) {
				return unix.ESTALE
			}
			copy(buffer[part.Offset:], part.Data)
			m.Progress.RecordStep()
			return nil
		})
	})
}
