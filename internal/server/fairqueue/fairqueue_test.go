package fairqueue

import (
	"fmt"
	"slices"
	"testing"
	"unique"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "nelmark.example/nelfs/internal/sys/stoptimer"
)

func makeOwner(uid uint32, host int) Owner { return Owner{uid, unique.Make(fmt.Sprint("host", host))} }

func addItems(q *Queue[Owner], owner Owner, count int) {
	for range count {
		q.Add(&Item[Owner]{Value: owner}, owner)
	}
}

const testCapacity = 256

func startAll(q *Queue[Owner]) (started []*Item[Owner]) {
	for item := q.Start(testCapacity); item != nil; item = q.Start(testCapacity) {
		started = append(started, item)
	}
	return started
}

func TestUsersAndThenHostsGetEqualTurns(t *testing.T) {
	var q Queue[Owner]
	for host := range 4 {
		addItems(&q, makeOwner(1, host), 100*(host+1))
	}
	addItems(&q, makeOwner(2, 0), 100)
	counts := map[Owner]int{}
	for range 80 {
		counts[q.Take().Value]++
	}
	require.Equal(t, map[Owner]int{makeOwner(1, 0): 10, makeOwner(1, 1): 10, makeOwner(1, 2): 10, makeOwner(1, 3): 10, makeOwner(2, 0): 40}, counts)
}

func TestNewOwnerPrecedesTheLatestOne(t *testing.T) {
	for _, added := range []Owner{makeOwner(1, 1), makeOwner(2, 0)} {
		var q Queue[Owner]
		addItems(&q, makeOwner(1, 0), 10)
		q.Take()
		addItems(&q, added, 1)
		require.Equal(t, added, q.Take().Value)
	}
}

func TestItemsThatNeverFinishLeaveCapacityToOthers(t *testing.T) {
	var q Queue[Owner]
	addItems(&q, makeOwner(1, 0), 1000)
	require.Len(t, startAll(&q), testCapacity*2/3+1)
	addItems(&q, makeOwner(1, 1), 1)
	require.Len(t, startAll(&q), 1, "the user's other host")
	for host := range 4000 {
		addItems(&q, makeOwner(1, host), 1)
	}
	startAll(&q)
	_, runningCount := q.GetCounts()
	require.Equal(t, testCapacity*4/5+1, runningCount)
	addItems(&q, makeOwner(2, 0), 10)
	require.Len(t, startAll(&q), 10, "another user")
}

func TestQueueKeepsItsInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q Queue[Owner]
		var waiting, running []*Item[Owner]
		capacity := rapid.IntRange(1, 12).Draw(t, "capacity")
		q.UserLimit = rapid.IntRange(0, 3).Draw(t, "userLimit")
		takeRandom := func(t *rapid.T, items *[]*Item[Owner]) *Item[Owner] {
			if len(*items) == 0 {
				t.Skip("there is no such item")
			}
			index := rapid.IntRange(0, len(*items)-1).Draw(t, "index")
			item := (*items)[index]
			*items = slices.Delete(*items, index, index+1)
			return item
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				item := &Item[Owner]{Value: makeOwner(rapid.Uint32Range(0, 2).Draw(t, "uid"), rapid.IntRange(0, 2).Draw(t, "host"))}
				if rapid.Bool().Draw(t, "mayStart") && q.AddOrStart(item, item.Value, capacity) {
					require.False(t, slices.ContainsFunc(waiting, func(other *Item[Owner]) bool { return other.Value == item.Value }))
					running = append(running, item)
					return
				} else if !item.IsWaiting() {
					q.Add(item, item.Value)
				}
				waiting = append(waiting, item)
			},
			"remove": func(t *rapid.T) { q.Remove(takeRandom(t, &waiting)) },
			"finish": func(t *rapid.T) { q.Finish(takeRandom(t, &running)) },
			"start": func(t *rapid.T) {
				item := q.Start(capacity)
				if item == nil {
					require.True(t, len(waiting) == 0 || len(running) > 0, "no item runs, and none starts")
					return
				}
				index := slices.IndexFunc(waiting, func(other *Item[Owner]) bool { return other.Value == item.Value })
				require.Same(t, waiting[index], item, "an item has overtaken one of its owner")
				waiting, running = slices.Delete(waiting, index, index+1), append(running, item)
			},
			"": func(t *rapid.T) {
				waitingCount, runningCount := q.GetCounts()
				require.Equal(t, []int{len(waiting), len(running)}, []int{waitingCount, runningCount})
				require.LessOrEqual(t, runningCount, capacity)
				require.Equal(t, len(waiting) > 0, slices.Contains(waiting, q.FindWaiting()))
				require.LessOrEqual(t, max(len(q.users), len(q.flows)), waitingCount+runningCount)
			},
		})
	})
}

func TestSteadyUseAllocatesNothing(t *testing.T) {
	var q Queue[Owner]
	item, owner := new(Item[Owner]), makeOwner(0, 0)
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		owner.UID++
		q.Add(item, owner)
		q.Take()
	}))
}
