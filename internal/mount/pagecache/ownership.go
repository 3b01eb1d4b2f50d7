package pagecache

import "time"

// A store sends no request, so a mount whose descriptor is O_RDWR must own even the pages that it only
// loads. Two that load would take them from each other at every fault. While the file does not change
// from one owner to the next, a mount therefore keeps its pages for a multiple of the time it spent reading them.

const (
	// minOwnershipTime lets a program use the page that it faulted on, before a
	// client that is faulting too takes it away.
	minOwnershipTime = time.Millisecond
	// maxOwnershipTime is well within the second by which the server outlasts the page lease.
	maxOwnershipTime    = 400 * time.Millisecond
	nextFaultTime       = 5 * time.Millisecond
	ownershipReadFactor = 4
	// maxClaimWait exceeds one other client's ownershipInterval. A claim that has waited longer keeps its pages only
	// for minOwnershipTime. So does every claim that is still ahead of it then, which bounds its wait.
	maxClaimWait = maxOwnershipTime * 3 / 2
)

// ownershipInterval is the time since a READ last took a node's pages from other clients. filePages.mu guards it.
type ownershipInterval struct {
	pageVersion     uint64
	hasClaimed      bool // a READ has asked for other clients' pages, perhaps without a reply yet
	isExtensible    bool // the previous one had the same pageVersion, and the claim waited at most maxClaimWait
	start, lastRead time.Time
	readTime        time.Duration // of the READs that followed the first
	activeReadCount int
}

func (t *ownershipInterval) restart(pageVersion uint64, claimWait time.Duration) {
	t.isExtensible = pageVersion != 0 && pageVersion == t.pageVersion && claimWait <= maxClaimWait
	t.pageVersion, t.start, t.lastRead, t.readTime = pageVersion, time.Now(), time.Now(), 0
}

func (t *ownershipInterval) hasEnded() bool {
	return !t.isExtensible || time.Since(t.start) >= maxOwnershipTime ||
		t.activeReadCount == 0 && time.Since(t.lastRead) >= nextFaultTime+ownershipReadFactor*t.readTime
}

// timeRead runs a READ that waits for no other client.
func (c *filePages) timeRead(read func()) {
	start := time.Now()
	c.mu.Lock()
	c.ownership.activeReadCount++
	c.mu.Unlock()
	read()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ownership.activeReadCount--
	c.ownership.lastRead = time.Now()
	c.ownership.readTime += time.Since(start)
}

// waitForOwnershipEnd delays the drop for a recall until the ownershipInterval has ended.
// A node that no READ has had to claim has no ownershipInterval.
// Any other waits at least minOwnershipTime, since the recall may have overtaken the reply that grants its claim.
func (c *filePages) waitForOwnershipEnd() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for hasEnded := !c.ownership.hasClaimed; !hasEnded; hasEnded = c.ownership.hasEnded() {
		c.mu.Unlock()
		time.Sleep(minOwnershipTime)
		c.mu.Lock()
	}
}
