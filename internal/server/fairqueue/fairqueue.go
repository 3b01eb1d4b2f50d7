// Package fairqueue shares a bounded resource equally between users, and each
// user's share between hosts. See journal/fair-shares.md.
//
// Waiting items start round robin. That alone would let one user occupy the whole resource with items that never
// finish. So an item starts only while its owner's running items are fewer than a multiple of the unused capacity.
package fairqueue

import "unique"

// shareFactor is that multiple. One user gets four fifths of the capacity, or two thirds from a single host.
const shareFactor = 4

// Owner is whose share an item counts toward.
type Owner struct {
	UID  uint32
	Host unique.Handle[string]
}

// Item is a value's position in a Queue. It is waiting from Add until Start or Remove, and running from Start until
// Finish. It must not be copied meanwhile.
type Item[T any] struct {
	Value T
	node  node[*Item[T]]
	flow  *flow[T] // nil unless it is waiting or running
}

// IsWaiting reports whether Start may return the item.
func (i *Item[T]) IsWaiting() bool { return i.node.isListed() }

// flow is the items of one Owner. It exists while it has any.
type flow[T any] struct {
	owner        Owner
	user         *user[T]
	node         node[*flow[T]]
	waiting      list[*Item[T]]
	runningCount int
}

// user exists while it has a flow.
type user[T any] struct {
	node                    node[*user[T]]
	waiting                 rotation[*flow[T]] // those with waiting items
	flowCount, runningCount int
}

// Queue is not safe for concurrent use. Its zero value is empty. It allocates only for more owners than it has had before.
type Queue[T any] struct {
	// UserLimit, unless it is zero, also bounds each user's running items.
	UserLimit int

	users                      map[uint32]*user[T]
	flows                      map[Owner]*flow[T]
	waiting                    rotation[*user[T]] // those with waiting items
	waitingCount, runningCount int
	freeUsers                  freeList[user[T]]
	freeFlows                  freeList[flow[T]]
}

// GetCounts returns the numbers of items.
func (q *Queue[T]) GetCounts() (waitingCount, runningCount int) {
	return q.waitingCount, q.runningCount
}

// FindWaiting returns any waiting item, or nil.
func (q *Queue[T]) FindWaiting() *Item[T] {
	if q.waitingCount == 0 {
		return nil
	}
	return q.waiting.front.value.waiting.front.value.waiting.front.value
}

// Add makes item, which is neither waiting nor running, the last of owner's waiting items.
func (q *Queue[T]) Add(item *Item[T], owner Owner) {
	f := q.flows[owner]
	if f == nil {
		f = q.addFlow(owner)
	}
	item.flow, item.node.value = f, item
	f.waiting.pushBack(&item.node)
	q.waitingCount++
	if !f.node.isListed() {
		f.user.waiting.pushBack(&f.node)
	}
	if !f.user.node.isListed() {
		q.waiting.pushBack(&f.user.node)
	}
}

func (q *Queue[T]) addFlow(owner Owner) *flow[T] {
	if q.flows == nil {
		q.users, q.flows = map[uint32]*user[T]{}, map[Owner]*flow[T]{}
	}
	u := q.users[owner.UID]
	if u == nil {
		u = q.freeUsers.take()
		q.users[owner.UID], u.node.value = u, u
	}
	u.flowCount++
	f := q.freeFlows.take()
	q.flows[owner], f.owner, f.user, f.node.value = f, owner, u, f
	return f
}

// getShareLimit returns the bound on the sum of a user's and a flow's running counts.
func (q *Queue[T]) getShareLimit(capacity int) int { return shareFactor * (capacity - q.runningCount) }

// AddOrStart is Add, and starts the item if Start could select it. A host's only item may exceed UserLimit by a quarter.
func (q *Queue[T]) AddOrStart(item *Item[T], owner Owner, capacity int) (isRunning bool) {
	q.Add(item, owner)
	f, userLimit := item.flow, q.UserLimit
	if f.runningCount == 0 {
		userLimit += userLimit/4 + 1
	}
	isRunning = f.waiting.length == 1 && f.user.runningCount+f.runningCount < q.getShareLimit(capacity) && (q.UserLimit == 0 || f.user.runningCount < userLimit)
	if isRunning {
		q.startItem(item)
	}
	return isRunning
}

// Start returns the next item that may run among at most capacity, or nil.
func (q *Queue[T]) Start(capacity int) *Item[T] {
	limit := q.getShareLimit(capacity)
	if limit <= 0 {
		return nil
	}
	var selected *flow[T]
	q.waiting.selectNext(func(u *user[T]) bool {
		if u.runningCount < limit && (q.UserLimit == 0 || u.runningCount < q.UserLimit) {
			selected = u.waiting.selectNext(func(f *flow[T]) bool { return u.runningCount+f.runningCount < limit })
		}
		return selected != nil
	})
	if selected == nil {
		return nil
	}
	item := selected.waiting.front.value
	q.startItem(item)
	return item
}

func (q *Queue[T]) startItem(item *Item[T]) {
	q.endWaiting(item)
	q.changeRunningCounts(item.flow, 1)
}

// Take is Start and Finish, without a capacity.
func (q *Queue[T]) Take() *Item[T] {
	item := q.Start(2*q.runningCount + 1)
	if item != nil {
		q.Finish(item)
	}
	return item
}

// Finish ends a running item.
func (q *Queue[T]) Finish(item *Item[T]) {
	q.changeRunningCounts(item.flow, -1)
	q.releaseFlow(item)
}

// Remove ends a waiting item.
func (q *Queue[T]) Remove(item *Item[T]) {
	q.endWaiting(item)
	q.releaseFlow(item)
}

func (q *Queue[T]) changeRunningCounts(f *flow[T], change int) {
	f.runningCount += change
	f.user.runningCount += change
	q.runningCount += change
}

func (q *Queue[T]) endWaiting(item *Item[T]) {
	f := item.flow
	f.waiting.remove(&item.node)
	q.waitingCount--
	if f.waiting.length == 0 {
		f.user.waiting.remove(&f.node)
	}
	if f.user.waiting.length == 0 {
		q.waiting.remove(&f.user.node)
	}
}

func (q *Queue[T]) releaseFlow(item *Item[T]) {
	f := item.flow
	if item.flow = nil; f.waiting.length+f.runningCount > 0 {
		return
	}
	delete(q.flows, f.owner)
	q.freeFlows = append(q.freeFlows, f)
	if f.user.flowCount--; f.user.flowCount == 0 {
		delete(q.users, f.owner.UID)
		q.freeUsers = append(q.freeUsers, f.user)
	}
}
