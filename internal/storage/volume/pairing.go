package volume

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	pairingVersion = 1
	// pairingInterval is how long the pair must outlast a Pairing before it is
	// saved: a record from just before it may not have been shipped yet.
	pairingInterval = 5 * time.Second
	// defaultPairingMargin covers a file system clock that lags, or is set back a little.
	defaultPairingMargin = time.Minute
)

// Pairing is a moment at which two replicas were in sync, by each one's clock. A
// later catch-up between them reads only the files whose ctime is not older.
type Pairing struct {
	PeerID            uint64
	PeerTime, OwnTime time.Time
}

type storedPairing struct {
	version           uint32
	peerID            uint64
	peerTime, ownTime protocol.Timestamp
}

func (p *storedPairing) Code(c *codec.Codec) {
	codec.Unsigned(c, &p.version)
	codec.Unsigned(c, &p.peerID)
	p.peerTime.Code(c)
	p.ownTime.Code(c)
}

type pairingState struct {
	mu      sync.Mutex // held while the file is written
	pending Pairing
}

// NotePairing never waits. The file is not synced: without it, a catch-up only reads more.
func (v *Volume) NotePairing(next Pairing) {
	s := &v.pairing
	if !s.mu.TryLock() {
		return
	}
	saved := s.pending
	if saved.PeerID == next.PeerID && next.OwnTime.Sub(saved.OwnTime).Abs() < pairingInterval {
		s.mu.Unlock()
		return
	}
	s.pending = next
	v.background.Go(func() {
		defer s.mu.Unlock()
		subtractMargin := func(t time.Time) protocol.Timestamp {
			return protocol.Timestamp{Seconds: t.Add(-v.options.PairingMargin).Unix()}
		}
		stored := storedPairing{pairingVersion, saved.PeerID, subtractMargin(saved.PeerTime), subtractMargin(saved.OwnTime)}
		path := filepath.Join(v.options.StateDirectory, pairingName)
		if saved.PeerID == next.PeerID && os.WriteFile(path+".new", codec.Append(nil, &stored), 0o600) == nil {
			_ = os.Rename(path+".new", path)
		}
	})
}

// readPairedTimes returns zeros unless the last Pairing was with peerID.
func (v *Volume) readPairedTimes(peerID uint64) (peerTime, ownTime protocol.Timestamp) {
	v.pairing.mu.Lock()
	defer v.pairing.mu.Unlock()
	v.pairing.pending = Pairing{}
	var stored storedPairing
	data, _ := os.ReadFile(filepath.Join(v.options.StateDirectory, pairingName))
	if codec.Decode(data, &stored) != nil || stored.version != pairingVersion || stored.peerID != peerID {
		return peerTime, ownTime
	}
	return stored.peerTime, stored.ownTime
}
