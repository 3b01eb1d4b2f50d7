package crash

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// Between a change's system call and its stamp, a directory has the kernel's mtime, which is later than the logged one.
func TestStatDuringAChangeSeesTheOldOrTheNewDirectoryTime(t *testing.T) {
	m, injector := startEmptyVolume(t, "ext4", killProcess)
	client, observer := m.NewClient("client"), m.NewClient("observer")
	mkdir := machine.NewRequest(protocol.OpMakeNode, "directory")
	mkdir.Mode = unix.S_IFDIR | 0o755
	before := client.MustCall(mkdir).GetLastEntry()

	var seen []protocol.Entry
	injector.setTrigger(func(step machine.Step) bool {
		if step.Name == "executed" { // by a walk, by a path that is now known, and by its node
			byNode := observer.MustCall(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: before.Node}})
			seen = append(seen, observer.LookUp("directory"), observer.LookUp("directory"), *byNode.GetLastEntry())
		}
		return false
	})
	create := machine.NewRequest(protocol.OpCreate, "file")
	create.Target.Base, create.OpenFlags = before.Node, unix.O_CREAT
	client.MustCall(create)

	after := observer.LookUp("directory")
	require.Len(t, seen, 3)
	require.NotEqual(t, before.Attributes.ModifyTime, after.Attributes.ModifyTime)
	for _, entry := range seen {
		require.Contains(t, []protocol.Timestamp{before.Attributes.ModifyTime, after.Attributes.ModifyTime}, entry.Attributes.ModifyTime)
	}
}

// Before Linux 6.13 the clock of files advances once a tick, so most changes of a serial caller read the time of their predecessor.
func TestChangesWithinOneTickTakeOneFlushAndKeepTheirDirectoryTime(t *testing.T) {
	newCreate := func(name string) *protocol.Request {
		create := machine.NewRequest(protocol.OpCreate, name)
		create.OpenFlags = unix.O_CREAT
		return create
	}
	rename := machine.NewRequest(protocol.OpRename, "first")
	rename.Destination = &protocol.Location{Path: "renamed"}
	for name, last := range map[string]*protocol.Request{"create": newCreate("last"), "rename": rename, "unlink": machine.NewRequest(protocol.OpUnlink, "first")} {
		t.Run(name, func(t *testing.T) {
			tick := protocol.Timestamp{Seconds: time.Now().Unix()}
			m := machine.New(t, "ext4")
			m.Options.LogSize, m.Options.ReadFileClock = 4<<20, func() (protocol.Timestamp, error) { return tick, nil }
			m.Initialize()
			var flushCount atomic.Int64
			m.InterceptSteps(func(step machine.Step) error {
				if step.Name == "sync log" {
					flushCount.Add(1)
				}
				return nil
			})
			require.NoError(t, m.Start())
			client := m.NewClient("client")
			client.MustCall(newMkdir("directory"))
			client.MustCall(newCreate("directory/file"))
			var directoryTime protocol.Timestamp
			for _, request := range []*protocol.Request{newCreate("first"), newCreate("second"), last} {
				// It takes a time too, so recovery cannot derive the next from the latest stamp.
				require.Equal(t, unix.ENOTEMPTY, client.Call(machine.NewRequest(protocol.OpRemoveDirectory, "directory")).Errno)
				flushCount.Store(0)
				if reply := client.MustCall(request); request.Op == protocol.OpCreate {
					require.Equal(t, tick, reply.GetLastEntry().Attributes.ModifyTime)
				}
				require.EqualValues(t, 1, flushCount.Load())
				next := client.LookUp("").Attributes.ModifyTime
				require.Positive(t, next.Compare(directoryTime))
				directoryTime = next
			}
			m.CutPower()
			require.NoError(t, m.Start())
			require.Equal(t, directoryTime, m.NewClient("observer").LookUp("").Attributes.ModifyTime)
		})
	}
}
