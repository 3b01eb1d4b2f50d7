package fairqueue

// node is an element of a list. It is part of its value, so a list allocates nothing.
type node[V any] struct {
	value          V
	next, previous *node[V] // nil unless it is in a list
}

func (n *node[V]) isListed() bool { return n.next != nil }

// list is circular. Its zero value is empty.
type list[V any] struct {
	front  *node[V]
	length int
}

func (l *list[V]) pushBack(n *node[V]) {
	if l.length++; l.front == nil {
		l.front, n.next, n.previous = n, n, n
		return
	}
	n.next, n.previous = l.front, l.front.previous
	n.previous.next, n.next.previous = n, n
}

func (l *list[V]) remove(n *node[V]) {
	if l.length--; l.length == 0 {
		l.front = nil
	} else if l.front == n {
		l.front = n.next
	}
	n.previous.next, n.next.previous = n.next, n.previous
	n.next, n.previous = nil, nil
}

// rotation is a list that is served round robin. The latest selected node moves
// to the back only at the next selection, so it also follows those that were added meanwhile.
type rotation[V any] struct {
	list[V]
	latest *node[V]
}

func (r *rotation[V]) remove(n *node[V]) {
	if r.latest == n {
		r.latest = nil
	}
	r.list.remove(n)
}

// selectNext returns the first value for which isEligible is true. Those before it lose their turn.
func (r *rotation[V]) selectNext(isEligible func(V) bool) (none V) {
	if r.latest != nil {
		r.front, r.latest = r.latest.next, nil
	}
	for range r.length {
		if isEligible(r.front.value) {
			r.latest = r.front
			return r.front.value
		}
		r.front = r.front.next
	}
	return none
}

// freeList keeps unused values for reuse.
type freeList[V any] []*V

func (f *freeList[V]) take() *V {
	last := len(*f) - 1
	if last < 0 {
		return new(V)
	}
	value := (*f)[last]
	*f = (*f)[:last]
	return value
}
