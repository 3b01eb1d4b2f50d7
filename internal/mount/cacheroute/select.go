package cacheroute

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Caches are ranked by rendezvous hashing, so the loss of one moves only its own share.
//
//   - Metadata goes to the mount's own caches: two, or four while those are slow. It is small, so every cache can keep all of it.
//   - Data goes to the owner of its chunk, on which all mounts agree, so the caches' memory adds up.
//   - The data of a popular file goes to the mount's own caches, so the caches' links add up.

const (
	// maxPopularFileCount bounds what a Router remembers. Forgetting a file sends one read to its chunk's owner.
	maxPopularFileCount = 4096
	// A mount has ownCacheCount caches, and maxOwnCacheCount while one of those has a round trip of slowRoundTrip.
	ownCacheCount, maxOwnCacheCount = 2, 4
	slowRoundTrip                   = 4 * time.Millisecond
	// maxRoundTripRatio bounds the ratio of two caches' round trips, so that the slower one still gets samples.
	maxRoundTripRatio = 3
	// The fastest cache gets runs of maxRunCost, by getCallCost. So large reads use several links.
	maxRunCost = 24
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

// ranking is the attachments with the highest scores so far, the highest first.
type ranking struct {
	attachments [maxOwnCacheCount]*attachment
	scores      [maxOwnCacheCount]uint64
	count       int
}

func (r *ranking) add(a *attachment, score uint64) {
	index := 0
	for index < r.count && r.scores[index] >= score {
		index++
	}
	if index < maxOwnCacheCount {
		copy(r.attachments[index+1:], r.attachments[index:])
		copy(r.scores[index+1:], r.scores[index:])
		r.attachments[index], r.scores[index], r.count = a, score, min(r.count+1, maxOwnCacheCount)
	}
}

func (r *ranking) getFirst(count int) []*attachment { return r.attachments[:min(count, r.count)] }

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
	request, key, preferredCount := call.request, r.pool.mountKey, ownCacheCount
	if r.pool.options.IsRandom {
		key, preferredCount = rand.Uint64(), 1
	} else if request.Op == protocol.OpRead && !r.popularFiles[request.Target.Base.ID] {
		key, preferredCount = hashChunk(request.Target.Base.ID, request.Offset), 1
	}
	var preferred, usable, suspects ranking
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
	isSlow := func(a *attachment) bool { return a.link.roundTrip.mean >= slowRoundTrip }
	if preferredCount == ownCacheCount && slices.ContainsFunc(usable.getFirst(ownCacheCount), isSlow) {
		preferredCount = maxOwnCacheCount
	}
	for _, a := range preferred.getFirst(preferredCount) {
		a.attachLocked(now)
	}
	switch {
	case usable.count > 0:
		return r.selectOwnLocked(call, usable.getFirst(preferredCount))
	case len(call.attempts) == 0 && r.mustSparePrimaryLocked(call, now):
		return suspects.attachments[0]
	}
	return nil
}

// callRun is the consecutive calls that a Router gives to one of its own caches. Each request then acknowledges the previous
// reply. With a choice for each call, TCP's own acknowledgements were a fifth of a farm's packets.
type callRun struct {
	cache *attachment
	cost  float64
}

// selectOwnLocked takes candidates in turn, with runs in inverse proportion to the cubes of their round trips, which evens
// those out. With the round trips themselves, a mount would wait as long for its slow cache as for its fast one.
func (r *Router) selectOwnLocked(call *Call, candidates []*attachment) *attachment {
	if slices.ContainsFunc(candidates, func(a *attachment) bool { return !a.link.monitor.isOverdue }) {
		candidates = slices.DeleteFunc(candidates, func(a *attachment) bool { return a.link.monitor.isOverdue })
	}
	getTime := func(a *attachment) float64 { return float64(a.link.roundTrip.mean + 1) }
	fastest := slices.MinFunc(candidates, func(a, b *attachment) int { return cmp.Compare(getTime(a), getTime(b)) })
	if len(candidates) == 1 || call.attemptCount > 0 {
		return fastest
	}
	index := slices.Index(candidates, r.run.cache)
	ratio := min(getTime(candidates[max(index, 0)])/getTime(fastest), maxRoundTripRatio)
	if weight := 1 / (ratio * ratio * ratio); index < 0 || r.run.cost >= maxRunCost*weight {
		r.run = callRun{cache: candidates[(index+1)%len(candidates)]}
	}
	r.run.cost += getCallCost(call.request)
	return r.run.cache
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
