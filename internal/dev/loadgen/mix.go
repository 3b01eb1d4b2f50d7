package loadgen

import (
	"math/rand/v2"
	"strconv"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Mix gives the percentage of each operation. The remainder are mutations.
type Mix struct {
	FailedOpen, Open, Stat, Access, Read int
	Ping                                 int // a call that does no work, which measures the transport
	Miss                                 int // a failed open of a name that no earlier call had
	// OpensEachRead makes every read choose its file, instead of one in readsPerFile.
	OpensEachRead bool
}

// The traffic of traced C builds (10% mutations) and of render farms (1%).
var (
	BuildMix  = Mix{FailedOpen: 63, Open: 7, Stat: 10, Read: 10}
	RenderMix = Mix{Stat: 65, Access: 20, Read: 14}
	// Mixes has both by name, a mix without mutations, and single operations.
	Mixes = map[string]Mix{
		"build": BuildMix, "render": RenderMix, "readonly": {Stat: 50, FailedOpen: 30, Open: 5, Read: 15},
		"stat": {Stat: 100}, "access": {Access: 100}, "ping": {Ping: 100}, "miss": {Miss: 100}, "mutation": {},
	}
)

// readsPerFile is the mean number of reads after which a client opens another
// file, so that reads follow the popularity in a mix that has no opens too.
const readsPerFile = 16

type operation uint8

const (
	operationFailedOpen operation = iota
	operationOpen
	operationStat
	operationAccess
	operationRead
	operationPing
	operationMiss
	operationMutation
)

func (m *Mix) drawOperation() operation {
	draw := rand.N(100)
	for index, percentage := range [...]int{m.FailedOpen, m.Open, m.Stat, m.Access, m.Read, m.Ping, m.Miss} {
		if draw -= percentage; draw < 0 {
			return operation(index)
		}
	}
	return operationMutation
}

const missingSuffix = ".h"

// makeUnseenPath returns an absent name, which no kernel has cached, beside path.
func makeUnseenPath(path string) string { return path + "." + strconv.FormatUint(rand.Uint64(), 36) }

// runOperation makes one call. A read may open its file first, and a rename reads its file back.
func (c *Client) runOperation(mix Mix, tree *Tree, index int) error {
	switch mix.drawOperation() {
	case operationFailedOpen:
		return c.callPath(protocol.OpOpen, tree.GetPath(index)+missingSuffix, 0, unix.ENOENT)
	case operationOpen:
		_, err := c.replaceCurrentFile(tree, index)
		return err
	case operationStat:
		_, err := c.checkFileSize(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: tree.GetPath(index)}}, tree.getSize(index))
		return err
	case operationAccess:
		return c.callPath(protocol.OpAccess, tree.GetPath(index), unix.R_OK, 0)
	case operationRead:
		return c.readCurrentFile(tree, index, mix.OpensEachRead)
	case operationPing:
		return c.callPath(protocol.OpPing, "", 0, 0)
	case operationMiss:
		return c.callPath(protocol.OpOpen, makeUnseenPath(tree.GetPath(index)), 0, unix.ENOENT)
	default:
		c.runningMutationCount.Add(1)
		defer c.runningMutationCount.Add(-1)
		return c.runMutation()
	}
}

// replaceCurrentFile may close a file that is being read. That read still
// succeeds, because a handle is self-contained and the file keeps its name.
func (c *Client) replaceCurrentFile(tree *Tree, index int) (*File, error) {
	file, err := c.Open(tree, index)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.currentFile != nil {
		c.release(c.currentFile.node.ID, c.currentFile.holds, true)
	}
	c.currentFile = file
	return file, nil
}

func (c *Client) readCurrentFile(tree *Tree, index int, opensFile bool) (err error) {
	c.mutex.Lock()
	file := c.currentFile
	c.mutex.Unlock()
	if file == nil || opensFile || rand.N(readsPerFile) == 0 {
		if file, err = c.replaceCurrentFile(tree, index); err != nil {
			return err
		}
	}
	return file.Verify()
}
