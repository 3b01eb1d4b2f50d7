package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// pairingVersion 1 named neither its own replica nor the eras, so it proves nothing.
	pairingVersion = 2
	// pairingInterval is how long the pair must outlast a Pairing before it is
	// saved: a record from just before it may not have been shipped yet.
	pairingInterval = 5 * time.Second
	// defaultPairingMargin is how far a ClockFloor is behind the clock. One half
	// covers a file system clock that lags, and the other a clock that is set back a little.
	defaultPairingMargin = time.Minute
)

// ClockFloor is a replica's promise that no later change gives one of its files a
// ctime before Seconds, as long as its era is Era. It ends the era, durably, before
// it changes a file with a clock that was set back further. The zero value promises nothing.
type ClockFloor struct {
	Era     uint64 // random
	Seconds int64
}

func (f *ClockFloor) code(c *codec.Codec) {
	codec.Unsigned(c, &f.Era)
	codec.Signed(c, &f.Seconds)
}

// Pairing is a moment at which two replicas were in sync. While both eras last, a
// catch-up between them reads only the files whose ctime is not below the floors.
type Pairing struct {
	PeerID              uint64
	PeerFloor, OwnFloor ClockFloor
}

type storedPairing struct {
	version uint32
	ownID   uint64
	floor   ClockFloor // the latest
	Pairing
}

func (p *storedPairing) Code(c *codec.Codec) {
	codec.Unsigned(c, &p.version)
	codec.Unsigned(c, &p.ownID)
	p.floor.code(c)
	codec.Unsigned(c, &p.PeerID)
	p.PeerFloor.code(c)
	p.OwnFloor.code(c)
}

// pairingFile is the file in the state directory that has a storedPairing.
type pairingFile struct {
	directory *os.File
	margin    time.Duration
	// guardSeconds is at least every floor of the era, and zero if the file has none.
	guardSeconds atomic.Int64
	stored       atomic.Pointer[storedPairing] // durable

	mu        sync.Mutex // held while the file is changed
	pending   Pairing
	writeTime time.Time
}

// getPath goes through the open directory: another disk may have been mounted at its path.
func (f *pairingFile) getPath() string {
	return getDescriptorPath(f.directory) + "/" + backing.PairingName
}

// load reads the file, before any change to the tree. Without the file, a catch-up only reads more.
func (f *pairingFile) load(directory *os.File, margin time.Duration) error {
	f.directory, f.margin = directory, margin
	stored := new(storedPairing)
	if data, _ := os.ReadFile(f.getPath()); codec.Decode(data, stored) != nil || stored.version != pairingVersion {
		stored = new(storedPairing)
	}
	f.stored.Store(stored)
	f.guardSeconds.Store(stored.floor.Seconds)
	return f.checkClock()
}

// get returns the zero value unless the replica with ownID wrote the file.
func (f *pairingFile) get(ownID uint64) storedPairing {
	if stored := f.stored.Load(); stored.ownID == ownID {
		return *stored
	}
	return storedPairing{}
}

func (f *pairingFile) isClockBehind() bool {
	guard := f.guardSeconds.Load()
	return guard != 0 && time.Now().Add(-f.margin/2).Unix() < guard
}

// checkClock ends the era if the clock has been set back.
func (f *pairingFile) checkClock() error {
	if !f.isClockBehind() {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.endEraLocked()
}

func (f *pairingFile) endEraLocked() error {
	f.stored.Store(new(storedPairing))
	err := os.Remove(f.getPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = f.directory.Sync()
	}
	if err != nil {
		return fmt.Errorf("remove the file %q after the clock was set back: %w", backing.PairingName, err)
	}
	f.guardSeconds.Store(0)
	return nil
}

// saveLocked raises the floor, and replaces the stored Pairing unless outlasted is zero.
func (f *pairingFile) saveLocked(ownID uint64, outlasted Pairing) error {
	stored := f.get(ownID)
	stored.version, stored.ownID, stored.Pairing = pairingVersion, ownID, cmp.Or(outlasted, stored.Pairing)
	stored.floor = ClockFloor{cmp.Or(stored.floor.Era, history.MakeRandomID()), max(stored.floor.Seconds, time.Now().Add(-f.margin).Unix())}
	if f.guardSeconds.Store(stored.floor.Seconds); f.isClockBehind() {
		return f.endEraLocked()
	}
	file, err := os.OpenFile(f.getPath()+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(codec.Append(nil, &stored))
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := cmp.Or(os.Rename(file.Name(), f.getPath()), f.directory.Sync()); err != nil {
		return err
	}
	f.stored.Store(&stored)
	return nil
}

// checkClock ends the era if the clock was set back. It runs before and after
// each change to the tree. An error stops the volume.
func (v *Volume) checkClock() {
	if !v.pairing.isClockBehind() {
		return
	}
	v.journal.Discard(errors.New("the clock was set back"))
	if err := v.pairing.checkClock(); err != nil {
		_ = v.lifecycle.Fail(err)
	}
}

// GetClockFloor returns the replica's latest stored floor. It never waits.
func (v *Volume) GetClockFloor() ClockFloor { return v.pairing.get(v.replicaID).floor }

// NotePairing stores next in the background, once the pair has outlasted it. It never waits. Its
// write also shows that an idle replica's disk has failed, which stops it.
func (v *Volume) NotePairing(next Pairing) {
	f := &v.pairing
	if !f.mu.TryLock() {
		return
	}
	outlasted := f.pending
	if outlasted.PeerID != next.PeerID {
		outlasted = Pairing{}
	} else if time.Since(f.writeTime) < pairingInterval {
		f.mu.Unlock()
		return
	}
	f.pending, f.writeTime = next, time.Now()
	v.lifecycle.Go(func() {
		err := f.saveLocked(v.replicaID, outlasted)
		if f.mu.Unlock(); backing.IsDiskFailure(err) {
			_ = v.lifecycle.Fail(fmt.Errorf("write to state directory %q: %w", v.options.StateDirectory, err))
		}
	})
}

// getPairedTimes returns zeros unless the last Pairing was with primary, and both eras have lasted.
func (v *Volume) getPairedTimes(primary *Identity) (peerTime, ownTime protocol.Timestamp) {
	v.pairing.mu.Lock()
	defer v.pairing.mu.Unlock()
	v.pairing.pending = Pairing{}
	stored := v.pairing.get(v.replicaID)
	if stored.PeerID != primary.ReplicaID || primary.ClockEra == 0 || stored.PeerFloor.Era != primary.ClockEra || stored.OwnFloor.Era != stored.floor.Era {
		return peerTime, ownTime
	}
	return protocol.Timestamp{Seconds: stored.PeerFloor.Seconds}, protocol.Timestamp{Seconds: stored.OwnFloor.Seconds}
}
