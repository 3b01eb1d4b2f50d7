package loadgen

import (
	"math/rand/v2"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Mix gives the percentage of each operation. The remainder are mutations.
type Mix struct {
	FailedOpen, Open, Stat, Access, Read int
	Ping                                 int // a call that does no work, which measures the transport
}

// The traffic of traced C builds (10% mutations) and of render farms (1%).
var (
	BuildMix  = Mix{FailedOpen: 63, Open: 7, Stat: 10, Read: 10}
	RenderMix = Mix{Stat: 65, Access: 20, Read: 14}
	// Mixes has both by name, and stats and pings alone.
	Mixes = map[string]Mix{"build": BuildMix, "render": RenderMix, "stat": {Stat: 100}, "ping": {Ping: 100}}
)

// readsPerFile is the mean number of reads after which a client opens another
// file, so that reads follow the popularity in a mix that has no opens too.
const readsPerFile = 16

// runOperation makes one call. A read may open its file first, and a rename reads its file back.
func (c *Client) runOperation(mix Mix, tree *Tree, index int) error {
	draw := rand.N(100)
	isChosen := func(percentage int) bool {
		draw -= percentage
		return draw < 0
	}
	switch {
	case isChosen(mix.FailedOpen):
		return c.callPath(protocol.OpOpen, tree.GetPath(index)+".h", 0, unix.ENOENT)
	case isChosen(mix.Open):
		_, err := c.replaceCurrentFile(tree, index)
		return err
	case isChosen(mix.Stat):
		_, err := c.checkFileSize(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: tree.GetPath(index)}}, tree.getSize(index))
		return err
	case isChosen(mix.Access):
		return c.callPath(protocol.OpAccess, tree.GetPath(index), unix.R_OK, 0)
	case isChosen(mix.Read):
		return c.readCurrentFile(tree, index)
	case isChosen(mix.Ping):
		return c.callPath(protocol.OpPing, "", 0, 0)
	default:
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

func (c *Client) readCurrentFile(tree *Tree, index int) (err error) {
	c.mutex.Lock()
	file := c.currentFile
	c.mutex.Unlock()
	if file == nil || rand.N(readsPerFile) == 0 {
		if file, err = c.replaceCurrentFile(tree, index); err != nil {
			return err
		}
	}
	return file.Verify()
}
