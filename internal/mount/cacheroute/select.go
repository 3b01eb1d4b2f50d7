package cacheroute

import (
	"hash/fnv"
	"math/rand/v2"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Caches are ranked by rendezvous hashing, so the loss of one moves only its own share.
//
//   - Metadata goes to the mount's own two caches. It is small, so every cache can keep all of it.
//   - Data goes to the owner of its chunk, on which all mounts agree, so the caches' memory adds up.
//   - The data of a popular file goes to the mount's own caches, so the caches' links add up.

const (
	// maxPopularFileCount bounds what a Router remembers. Forgetting a file sends one read to its chunk's owner.
	maxPopularFileCount = 4096
	// maxLoadRatio bounds the shares of a mount's two caches, so that the slower one still gets samples.
	maxLoadRatio = 8
)

// hashName and mixBits must be the same in all releases, or their mounts would disagree on the owners of chunks.
func hashName(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return mixBits(hash.Sum64())
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func hashChunk(file protocol.FileID, offset uint64) uint64 {
	return mixBits(mixBits(mixBits(file.Inode)^file.Generation) ^ offset/protocol.CacheChunkSize)
}

// topTwo is the attachments with the highest scores so far. Absent ones are nil.
type topTwo struct {
	attachments [2]*attachment
	scores      [2]uint64
}

func (t *topTwo) add(a *attachment, score uint64) {
	if t.attachments[0] == nil || score > t.scores[0] {
		t.attachments, t.scores = [2]*attachment{a, t.attachments[0]}, [2]uint64{score, t.scores[0]}
	} else if t.attachments[1] == nil || score > t.scores[1] {
		t.attachments[1], t.scores[1] = a, score
	}
}

// mustSparePrimaryLocked reports whether call must rather wait for a suspect cache. Several suspects are a sign of congestion,
// and so is a stall while another cache waits to attach. The data of all mounts would fill the primary's link. That would delay every validation, and make more suspects.
// It starts a probe of the primary unless call needs none.
func (r *Router) mustSparePrimaryLocked(call *Call, now time.Time) bool {
	suspectCount, hasStall, isAttaching := 0, false, false
	var outageStart time.Time // of the latest suspect
	for _, a := range r.advertised {
		if a.isSuspectLocked() {
			suspectCount++
			if start := a.getSuspicionStartLocked(); start.After(outageStart) {
				outageStart = start
			}
		}
		hasStall, isAttaching = hasStall || a.isCutOff, isAttaching || a.link != nil && !a.isAttached
	}
	if isCongested := suspectCount > 1 || hasStall && isAttaching; !isCongested || call.request.Op != protocol.OpRead {
		return false
	}
	r.startProbeLocked(now)
	return !r.probes.showsIdlePrimary(outageStart, now)
}

// selectCacheLocked returns a cache that does not have call yet, or nil. It starts to attach those that it would prefer.
func (r *Router) selectCacheLocked(call *Call, now time.Time) *attachment {
	request, key, preferredCount := &call.request, r.pool.mountKey, 2
	if r.pool.options.IsRandom {
		key, preferredCount = rand.Uint64(), 1
	} else if request.Op == protocol.OpRead && !r.popularFiles[request.Target.Base.ID] {
		key, preferredCount = hashChunk(request.Target.Base.ID, request.Offset), 1
	}
	var preferred, usable, suspects topTwo
	for _, a := range r.advertised {
		score := mixBits(key ^ a.serverKey)
		if a.hasFailedLocked(now) {
			a.attachLocked(now)
		} else {
			preferred.add(a, score)
		}
		if a.isSuspectLocked() {
			suspects.add(a, score)
			a.probeCutOffLocked(now)
		} else if a.isAttached && !call.hasAttemptLocked(a) {
			usable.add(a, score)
		}
	}
	for _, a := range preferred.attachments[:preferredCount] {
		if a != nil {
			a.attachLocked(now)
		}
	}
	first, second := usable.attachments[0], usable.attachments[1]
	if first == nil && len(call.attempts) == 0 && r.mustSparePrimaryLocked(call, now) {
		return suspects.attachments[0]
	}
	if preferredCount == 1 || second == nil {
		return first
	}
	return selectFasterLocked(first, second)
}

// selectFasterLocked divides calls in inverse proportion to the round trips, which evens out the caches' loads.
func selectFasterLocked(first, second *attachment) *attachment {
	firstTime, secondTime := first.link.roundTrip.mean+1, second.link.roundTrip.mean+1
	firstTime, secondTime = min(firstTime, maxLoadRatio*secondTime), min(secondTime, maxLoadRatio*firstTime)
	if rand.N(firstTime+secondTime) < secondTime {
		return first
	}
	return second
}

// notePopularityLocked follows each reply of a cache.
func (r *Router) notePopularityLocked(request *protocol.Request, reply *protocol.Reply) {
	var file protocol.FileID
	switch {
	case request.Op == protocol.OpRead:
		file = request.Target.Base.ID
	case request.Op == protocol.OpOpen && reply.Handle != nil && len(reply.Entries) > 0:
		file = reply.GetLastEntry().Node.ID
	default:
		return
	}
	if !reply.IsPopular {
		delete(r.popularFiles, file)
		return
	}
	if len(r.popularFiles) >= maxPopularFileCount {
		clear(r.popularFiles)
	}
	r.popularFiles[file] = true
}
