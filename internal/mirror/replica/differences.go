package replica

import (
	"errors"
	"fmt"

	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/storage/treecopy"
)

// maxSegmentPageSize limits one answer to ListSegments, unless a single segment is larger.
const maxSegmentPageSize = 2 << 20

// journalOffer is a primary's changes since the latest state that it has shared with the standby.
type journalOffer struct {
	point    changejournal.Point // zero if there is none
	segments [][]byte
}

// SegmentRequest asks for the primary's changes, from the segment at Index on.
type SegmentRequest struct {
	Baselines []changejournal.Baseline // the standby's
	Index     int
}

// SegmentPage answers a SegmentRequest. If Point is zero, the standby must scan.
type SegmentPage struct {
	Point    changejournal.Point
	Segments [][]byte
	IsLast   bool
}

// ListSegments precedes the first round of a standby that keeps a journal.
func (s *Service) ListSegments(request *Request[SegmentRequest], page *SegmentPage) error {
	var a *attachment
	if err := s.runLocked(request.Token, func(found *attachment) error { a = found; return nil }); err != nil {
		return err
	}
	// An earlier attachment's call must not begin its period after this one's.
	s.primary.offerMu.Lock()
	defer s.primary.offerMu.Unlock()
	if err := s.checkToken(request.Token); err != nil {
		return err
	}
	offer := a.offer.Load()
	if offer == nil {
		v := s.primary.volume
		point, segments, err := v.ListChanges(s.primary.ctx, request.Argument.Baselines)
		if err != nil {
			return err
		}
		if !a.isSuccessor { // whose period begins in HoldPause, since the journal serves the standby until then
			if point == (changejournal.Point{}) {
				v.GetJournal().Discard(errors.New("the standby's disk has no state that the journal of changes reaches back to"))
			}
			v.GetJournal().BeginCatchUp(a.token, v.GetEpochNonce(), false)
		}
		offer = &journalOffer{point, segments}
		a.offer.Store(offer)
	}
	index := request.Argument.Index
	if index < 0 || index > len(offer.segments) {
		return fmt.Errorf("the standby has asked for segment %d of %d", index, len(offer.segments))
	}
	for size := 0; index < len(offer.segments) && size < maxSegmentPageSize; index++ {
		page.Segments, size = append(page.Segments, offer.segments[index]), size+len(offer.segments[index])
	}
	page.Point, page.IsLast = offer.point, index == len(offer.segments)
	return nil
}

// Rescan drops the standby, and makes its next catch-up scan the tree.
func (p *Primary) Rescan() error {
	cause := errors.New("an administrator has asked for a scan")
	p.reviewMu.Lock()
	defer p.reviewMu.Unlock()
	if p.dropStandby(cause); p.GetStatus().Standby != "" {
		return errors.New("the primary cannot record that the standby is out of sync; check etcd")
	}
	p.offerMu.Lock()
	defer p.offerMu.Unlock()
	p.volume.GetJournal().Discard(cause)
	return p.volume.GetJournal().Save()
}

// findDifferences returns all that may differ between the two trees, or nil if the catch-up must scan.
func (f *Follower) findDifferences(primary *remote, joined *JoinReply) (*treecopy.Changes, error) {
	journal := f.standby.GetJournal()
	if !joined.HasJournal || !journal.IsEnabled() {
		journal.Discard(errors.New("the primary keeps no journal of changes"))
		return nil, nil
	}
	baselines, err := f.standby.ListBaselines(primary.ctx)
	var segments [][]byte
	var page SegmentPage
	for err == nil && !page.IsLast {
		err = callRemote(primary, "ListSegments", SegmentRequest{baselines, len(segments)}, &page)
		segments = append(segments, page.Segments...)
	}
	if err != nil {
		return nil, err
	}
	ownSegments, isComplete := journal.ListSegments(page.Point)
	if !isComplete {
		journal.Discard(errors.New("the primary's journal of changes does not reach back to this disk's state"))
	}
	if journal.BeginCatchUp(primary.token, joined.EpochNonce, true); !isComplete {
		return nil, nil
	}
	return changejournal.DecodeSegments(append(segments, ownSegments...))
}
