package history

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"golang.org/x/sys/unix"
)

// In these tables, repetition is weight.
var (
	pathCalls = []Call{
		Open, Open, Open, Open, Open, Stat, Stat, Stat, Stat, Stat, Stat, Access, Access, List, Readlink, Mkdir, Symlink,
		Link, Link, Rename, Rename, Rename, Rename, Unlink, Unlink, Unlink, Rmdir, Rmdir, Chmod, Chmod, Chown,
	}
	readingCalls = []Call{Read, Read, Read, Stat, Chmod, Close, Close}
	writingCalls = append([]Call{Write, Write, Write, Write, Write, Truncate, Sync}, readingCalls...)
	openFlags    = []int{
		unix.O_RDONLY, unix.O_RDWR, unix.O_RDWR | unix.O_APPEND,
		unix.O_RDWR | unix.O_CREAT | unix.O_APPEND, unix.O_RDWR | unix.O_CREAT | unix.O_TRUNC,
		unix.O_RDWR | unix.O_CREAT | unix.O_EXCL, unix.O_RDWR | unix.O_CREAT | unix.O_EXCL | unix.O_APPEND,
	}
	renameFlags = []int{0, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}
	modes       = []uint32{0o777, 0o777, 0o777, 0o776, 0o775, 0o770, 0o707, 0o700, 0o666, 0o640}
)

func choose[T any](random *rand.Rand, values []T) T {
	return values[random.IntN(len(values))]
}

// generateCall returns a random call that is valid for the worker's descriptor.
func (w *Worker) generateCall() Record {
	r := w.chooseCall()
	switch r.Call {
	case Open:
		r.Flags, r.Mode = choose(w.random, openFlags), choose(w.random, modes)
	case Mkdir, Chmod:
		r.Mode = choose(w.random, modes)
	case Chown:
		r.Owner = choose(w.random, Users)
	case Access:
		r.Flags = choose(w.random, []int{unix.R_OK, unix.W_OK})
	case Symlink:
		r.Data = fmt.Sprintf("/nonexistent/%x", w.random.Uint32())
	case Link:
		// For other users, fs.protected_hardlinks of two machines would matter.
		r.User, r.Target = Users[0], w.chooseOtherName(r.Path)
	case Rename:
		r.Flags, r.Target = choose(w.random, renameFlags), w.chooseOtherName(r.Path)
	case Truncate:
		r.Offset = w.random.IntN(4)
	case Write:
		r.Data = strings.Repeat(string(choose(w.random, []byte(letters))), 1+w.random.IntN(6))
		if w.opened.Flags&unix.O_APPEND != 0 {
			r.Call = Append
		} else {
			r.Offset = w.random.IntN(6)
		}
	}
	return r
}

const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"

// chooseCall selects the call, its user and its path.
func (w *Worker) chooseCall() Record {
	r := Record{Call: choose(w.random, pathCalls), Path: NameXA + Path(w.random.IntN(4))}
	if w.opened != nil && (r.Call == Open || w.random.IntN(3) == 0) {
		calls := readingCalls
		if w.opened.Flags&unix.O_RDWR != 0 {
			calls = writingCalls
		}
		return Record{Call: choose(w.random, calls), User: w.opened.User}
	}
	if w.random.IntN(4) != 0 {
		r.User = choose(w.random, Users)
	}
	if (r.Call == Chmod || r.Call == Chown || r.Call == Stat) && w.random.IntN(4) == 0 {
		r.Path, _ = r.Path.getParent()
	}
	return r
}

func (w *Worker) chooseOtherName(path Path) Path {
	return NameXA + (path-NameXA+1+Path(w.random.IntN(3)))%4
}
