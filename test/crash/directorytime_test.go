package crash

import (
	"testing"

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
