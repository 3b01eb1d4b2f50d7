package security

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

var (
	randomCalls = flag.Int("random.calls", 20000, "number of requests in TestRandomRequests")
	randomSeed  = flag.Uint64("random.seed", 1, "seed of TestRandomRequests")
)

// generator builds well-formed requests whose fields need not make sense together.
type generator struct {
	*rand.Rand
	outsidePath string
	nodes       []protocol.Node
	files       []protocol.Request // from getOpenFile
}

func pickValue[Value any](g *generator, values ...Value) Value { return values[g.IntN(len(values))] }

// pickRarely mostly returns the zero value, so that many requests are valid.
func pickRarely[Value any](g *generator, values ...Value) (value Value) {
	if g.IntN(4) == 0 {
		value = pickValue(g, values...)
	}
	return value
}

func (g *generator) generateNumber() uint64 {
	return pickRarely[uint64](g, 1, 3, 4, 100, 4096, math.MaxInt64, math.MaxInt64+1, math.MaxUint64)
}

func (g *generator) generateLocation() *protocol.Location {
	path := pickValue(g, "", "a", "a", "a", "b", "b", "b", "c", "c", "b/a", "b/file", "link", "link/file", "secret", "private/file", "private/new")
	return &protocol.Location{Base: pickRarely(g, g.nodes...), Path: path + pickRarely(g, "", "", "/", "/..", "/../../outside/file", "\x00", strings.Repeat("n", 300))}
}

func (g *generator) generateRequest() protocol.Request {
	request := protocol.Request{Caller: pickValue(g, root, ann, ann, ann, ann, bob), Target: *g.generateLocation()}
	op := pickValue(g, protocol.OpPing, protocol.OpLookup, protocol.OpLookup, protocol.OpCreate, protocol.OpCreate, protocol.OpCreate) + protocol.Op(g.IntN(15))
	if len(g.files) > 0 && op.TakesHandle() == (g.IntN(8) > 0) {
		request = pickValue(g, g.files...)
	}
	request.Op = op
	request.Flags = pickRarely(g, protocol.Flags(g.Uint32()), 1<<g.IntN(8))
	request.OpenFlags = pickValue[uint32](g, unix.O_RDONLY, unix.O_RDWR, unix.O_RDWR|unix.O_CREAT, unix.O_TRUNC, g.Uint32())
	request.Mode = pickValue[uint32](g, 0, 0, 0, 1, 2, 3, 4, 0o666, 0o666, 0o666, unix.S_IFDIR|0o777, unix.S_IFLNK, unix.S_IFIFO|0o666, g.Uint32())
	request.Offset, request.Length, request.StageID = g.generateNumber(), g.generateNumber(), pickRarely[uint64](g, 1, 2)
	request.Name = pickValue(g, "", "user.key", "user.key", "user.\x00", "trusted.key", "system.posix_acl_access", "security.capability")
	request.Data = []byte(pickValue(g, "", "data", "../outside", g.outsidePath, "\x02\x00\x00\x00", strings.Repeat("d", 70000)))
	if g.IntN(8) > 0 {
		request.Destination = g.generateLocation()
		request.Change = &protocol.AttributeChange{
			Mask: pickValue[protocol.ChangeMask](g, 1, 2, 4, 8, 0, 255), Mode: pickValue(g, 0o777, request.Mode), UID: pickValue(g, 0, ann.UID, math.MaxUint32),
			GID: pickValue(g, 0, ann.GID, math.MaxUint32), Size: g.generateNumber(),
			ModifyTime: protocol.Timestamp{Seconds: int64(g.generateNumber()), Nanoseconds: pickRarely[uint32](g, unix.UTIME_NOW, math.MaxUint32)},
		}
		request.Lock = &protocol.Lock{
			Family: protocol.LockFamily(g.IntN(4)), Type: protocol.LockType(g.IntN(4)), Start: g.generateNumber(), End: g.generateNumber(),
		}
		request.Holds = []protocol.Hold{{File: pickValue(g, g.nodes...).ID, Kind: protocol.HoldSet(g.IntN(32)), Count: uint32(g.generateNumber())}}
	}
	return request
}

// The decoder's fuzzer cannot get past the authenticators. This test holds
// genuine ones, and requires an answer to every request and an intact sentinel.
func TestRandomRequests(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	export, outside := cluster.GetExportPath(0), createSentinel(t, cluster)
	createFile(t, export+"/secret", secretText, 0o600, root)
	createFile(t, export+"/private/file", secretText, 0o666, ann)
	require.NoError(t, os.Chmod(export+"/private", 0o700))
	require.NoError(t, os.Symlink(outside.path, export+"/link"))
	directory, err := os.Open(export)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.Syncfs(int(directory.Fd())), directory.Close()))
	p := startSession(t, cluster, "host")
	g := &generator{Rand: rand.New(rand.NewPCG(*randomSeed, 0)), outsidePath: outside.path, nodes: []protocol.Node{{}}}
	const poolSize = 16
	successes := map[protocol.Op]int{}
	for index := range *randomCalls {
		if index%300 == 0 { // Otherwise files that nobody may use take over the names.
			for _, name := range []string{"a", "b", "c"} {
				for _, caller := range []protocol.Credentials{root, ann, bob} {
					p.call(protocol.Request{Op: protocol.OpRename, Caller: caller, Target: protocol.Location{Path: name}, Destination: &protocol.Location{Path: fmt.Sprint(name, index)}})
				}
			}
			file := protocol.Location{Path: "a"}
			p.requireSuccess(protocol.Request{Op: protocol.OpCreate, Caller: ann, Target: file, OpenFlags: unix.O_CREAT, Mode: 0o666})
			p.requireSuccess(protocol.Request{Op: protocol.OpSetXattr, Caller: ann, Target: file, Name: "user.key"})
			p.requireSuccess(protocol.Request{Op: protocol.OpMakeNode, Caller: ann, Target: protocol.Location{Path: "b"}, Mode: unix.S_IFDIR | 0o777})
		}
		request := g.generateRequest()
		if request.Op == protocol.OpGoodbye {
			continue
		}
		reply := outside.checkReply(p.call(request))
		if reply.Errno == 0 {
			successes[request.Op]++
		}
		if len(reply.Entries) > 0 {
			g.nodes = append(g.nodes[max(0, len(g.nodes)-poolSize):], reply.GetLastEntry().Node)
		}
		if reply.Handle != nil {
			g.files = append(g.files[max(0, len(g.files)-poolSize):], getOpenFile(request.Caller, reply))
		}
		if index%2000 == 1999 { // Whatever was logged must also replay.
			pickValue(g, cluster.KillNode, cluster.CutPower)("server0")
			cluster.StartNode("server0")
			p = p.resumeSession(cluster, "host")
		}
	}
	t.Logf("successes: %v", successes)
	for _, op := range slices.Concat(listOps(protocol.OpLookup, protocol.OpStage), listOps(protocol.OpCreate, protocol.OpLock)) {
		require.Positive(t, successes[op], "no %v succeeded", op)
	}
	requireContent(t, export+"/secret", secretText)
	requireContent(t, export+"/private/file", secretText)
}

func listOps(first, last protocol.Op) (ops []protocol.Op) {
	for op := first; op <= last; op++ {
		ops = append(ops, op)
	}
	return ops
}
