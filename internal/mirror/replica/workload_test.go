package replica

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// caller makes one call at a time, without a server.
type caller struct {
	volume     *volume.Volume
	connection *volume.Connection
	sequence   uint64
}

func (c *caller) SendRecall(recall *protocol.Recall) {
	go c.connection.Recalls.Acknowledge(recall.Number)
}
func (c *caller) Disconnect() {}

func connect(v *volume.Volume, mountName string) (c *caller, err error) {
	c = &caller{volume: v}
	c.connection, err = v.Connect("host", &protocol.Hello{MountName: mountName, Instance: rand.Uint64(), Attempt: 1}, c)
	return c, err
}

func newCaller(t testing.TB, v *volume.Volume, mountName string) *caller {
	c, err := connect(v, mountName)
	require.NoError(t, err)
	return c
}

func (c *caller) call(request *protocol.Request) *protocol.Reply {
	call := &volume.Call{Connection: c.connection, Request: request, BeforeClientWait: func() {}}
	call.ResolveUser = func(*protocol.Request) (user volume.User, _ error) {
		user.Granted = request.Caller
		return user, nil
	}
	if !request.Op.IsMutation() {
		c.volume.Read(call)
		return &call.Reply
	}
	c.sequence++
	request.Sequence, request.Deadline = c.sequence, math.MaxInt64
	if c.volume.Mutate(call) != nil {
		call.Reply.Errno = unix.EIO
	}
	return &call.Reply
}

func (c *caller) create(path string) (machine.File, bool) {
	request := machine.NewRequest(protocol.OpCreate, path)
	request.OpenFlags, request.Mode, request.Flags = unix.O_RDWR|unix.O_CREAT, 0o644, protocol.FlagDeferrable
	if reply := c.call(request); reply.Errno == 0 {
		return machine.GetFile(reply), true
	}
	return machine.File{}, false
}

func makeData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Uint32()), byte(size)}).Read(data)
	return data
}

// pickPath draws from few names, so that calls meet each other's files.
func pickPath() string {
	components := make([]string, 1+rand.N(4))
	for index := range components {
		components[index] = fmt.Sprint(rand.N(3 + 3*(index/(max(len(components), 2)-1))))
	}
	return strings.Join(components, "/")
}

func (c *caller) changeData(file machine.File) {
	request := file.NewRequest(protocol.OpWrite)
	switch rand.N(12) {
	case 0:
		request.Op, request.Change = protocol.OpSetAttributes, &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: rand.N[uint64](300_000)}
	case 1:
		request.Op, request.Offset, request.Length = protocol.OpAllocate, rand.N[uint64](300_000), 1+rand.N[uint64](200_000)
		request.Mode = []uint32{0, unix.FALLOC_FL_ZERO_RANGE, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE}[rand.N(3)]
	case 2:
		request.Offset, request.Data = rand.N[uint64](9<<20), makeData(1+rand.N(300_000))
	case 3:
		if choice := rand.N(8); choice == 1 {
			request.Offset = rand.N[uint64](200_000)
			c.writeInPlace(request)
			return
		} else if choice == 0 {
			request.StageID, request.Length = c.sequence+1, protocol.MaxDataSize+1000
			for offset, size := range map[uint64]int{0: protocol.MaxDataSize, protocol.MaxDataSize: 1000} {
				part := *request
				part.Op, part.Offset, part.Data = protocol.OpStage, offset, makeData(size)
				c.call(&part)
			}
		}
	case 4, 5:
		request.Offset, request.Data = rand.N[uint64](100_000), makeData(1+rand.N(9000))
	default:
		request.Flags, request.Data = protocol.FlagAppend|protocol.FlagDeferrable, makeData(1+rand.N(3000))
	}
	c.call(request)
}

// writeInPlace sends a write and its two parts. The last round of a catch-up undoes such writes.
func (c *caller) writeInPlace(write *protocol.Request) {
	write.Mode, write.StageID, write.Length = protocol.WriteInPlace, c.sequence+1, protocol.MaxDataSize+1000
	part, ended := *write, make(chan struct{})
	go func() {
		defer close(ended)
		c.call(write)
	}()
	part.Op, part.Offset, part.Data = protocol.OpStage, 0, makeData(protocol.MaxDataSize)
	for {
		select {
		case <-ended:
			return
		case <-time.After(time.Millisecond):
		}
		if c.call(&part).Errno == 0 {
			part.Offset, part.Data = protocol.MaxDataSize, makeData(1000)
		}
	}
}

func (c *caller) mutateAtRandom() {
	request := machine.NewRequest(protocol.OpMakeNode, pickPath())
	switch rand.N(20) {
	case 0, 1, 2, 3:
		request.Mode = unix.S_IFDIR | 0o755
	case 4:
		request.Mode, request.Data = []uint32{unix.S_IFLNK, unix.S_IFIFO | 0o640}[rand.N(2)], []byte(pickPath())
	case 5, 6, 7:
		request.Op = []protocol.Op{protocol.OpUnlink, protocol.OpUnlink, protocol.OpRemoveDirectory}[rand.N(3)]
	case 8, 9, 10, 11:
		request.Op, request.Destination = protocol.OpRename, &protocol.Location{Path: pickPath()}
		request.Mode = []uint32{0, 0, 0, unix.RENAME_EXCHANGE, unix.RENAME_EXCHANGE, unix.RENAME_WHITEOUT}[rand.N(5+rand.N(8)/7)]
	case 12:
		request.Op, request.Destination = protocol.OpLink, &protocol.Location{Path: pickPath()}
	case 13:
		request.Op, request.Change = protocol.OpSetAttributes, &protocol.AttributeChange{
			Mask: []protocol.ChangeMask{protocol.ChangeMode, protocol.ChangeTimes}[rand.N(2)],
			Mode: 0o700 | rand.N[uint32](0o10000), ModifyTime: protocol.Timestamp{Seconds: rand.Int64N(1 << 31)},
		}
	case 14:
		request.Op, request.Name = []protocol.Op{protocol.OpSetXattr, protocol.OpRemoveXattr}[rand.N(2)], fmt.Sprint("user.", rand.N(2))
		request.Data = makeData(rand.N(40))
	case 15:
		request.Op, request.OpenFlags, request.Mode, request.Target.Path = protocol.OpCreateTemporary, unix.O_RDWR, 0o600, ""
		if reply := c.call(request); reply.Errno == 0 {
			c.changeData(machine.GetFile(reply))
		}
		return
	default:
		if file, ok := c.create(request.Target.Path); ok {
			for range rand.N(4) {
				c.changeData(file)
			}
		}
		return
	}
	c.call(request)
}

// workload mutates a volume from several sessions, each of which soon ends and so frees its orphans.
type workload struct {
	callCount atomic.Int64
	isStopped atomic.Bool
	callers   sync.WaitGroup
}

func startWorkload(t *testing.T, v *volume.Volume) *workload {
	w := new(workload)
	for index := range 6 {
		w.callers.Go(func() {
			for !w.isStopped.Load() {
				c, err := connect(v, fmt.Sprint(index))
				if err != nil {
					return
				}
				for count := 0; count < 100 && !w.isStopped.Load(); count++ {
					c.mutateAtRandom()
					w.callCount.Add(1)
				}
				_ = v.EndSession(c.connection.Session) // an error has stopped the volume
			}
		})
	}
	t.Cleanup(w.stop)
	return w
}

func (w *workload) stop() {
	w.isStopped.Store(true)
	w.callers.Wait()
}
