package fusefs

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

// Both opens get the old size from the server, and the append's recall finds no handle. One open is still confirming the size when the other ends.
func TestEveryConcurrentOpenWaitsForMissedResize(t *testing.T) {
	const stepTime = 300 * time.Millisecond // in which a step that does not wait usually ends
	for _, hasSecondRecall := range []bool{false, true} {
		m := startObservedMount(t)
		writeFile(t, m.remote+"/file", "0")
		appender, inodeNumber := openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND), statFile(t, m.path+"/file").Ino
		var calls sync.WaitGroup
		startOpen := func() (hold string) {
			m.control("hold", "file")
			calls.Go(func() {
				descriptor, err := unix.Open(m.path+"/file", unix.O_RDONLY|unix.O_CLOEXEC, 0)
				if assert.NoError(t, err) {
					defer unix.Close(descriptor)
					assert.Equal(t, 2, readCachedSize(t, descriptor), "hasSecondRecall=%t", hasSecondRecall)
				}
			})
			return strconv.Itoa(m.control("wait"))
		}
		firstOpen, secondOpen := startOpen(), startOpen()
		_, err := unix.Write(appender, []byte("1"))
		assert.NoError(t, err)

		m.control("hold", "")
		m.control("resume", firstOpen)
		confirmation := strconv.Itoa(m.control("wait"))
		if hasSecondRecall {
			calls.Go(func() { assert.NoError(t, m.observer.Call("Observer.RecallInode", inodeNumber, new(bool))) })
			time.Sleep(stepTime / 10) // its handler begins, and does not yet raise the size by itself
		}
		m.control("resume", secondOpen)
		time.Sleep(stepTime)
		m.control("resume", confirmation)
		calls.Wait()
	}
}
