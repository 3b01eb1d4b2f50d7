package caller

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Only a thread's own system calls change its credentials and namespaces. The BPF program counts
// those calls, so what was read from /proc is still true while the count is unchanged.

// The parts of threadRecord.state.
const (
	// stateStable: the thread's latest system call changes no credentials. A thread that
	// has made none, such as an io_uring worker, or that has exited, lacks it.
	stateStable = 1 << iota
	// stateChangingRoot: its latest system call is a chroot.
	stateChangingRoot
	// generationStep is added whenever stateStable is cleared.
	generationStep
)

// callClass is the bits that a system call sets in threadRecord.state.
type callClass uint8

// classCount exceeds every system call number, once the x32 bit is masked.
const classCount = 1 << 10

// compatExecute is execve in a 32-bit process. On amd64 it is also munmap, which is frequent.
const compatExecute = 11

// credentialCalls can change a thread's credentials, capabilities, namespaces or sandbox.
var credentialCalls = []int{
	unix.SYS_SETUID, unix.SYS_SETGID, unix.SYS_SETREUID, unix.SYS_SETREGID, unix.SYS_SETRESUID, unix.SYS_SETRESGID,
	unix.SYS_SETFSUID, unix.SYS_SETFSGID, unix.SYS_SETGROUPS, unix.SYS_CAPSET, unix.SYS_PRCTL, unix.SYS_UNSHARE, unix.SYS_SETNS,
	unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_SECCOMP, unix.SYS_LANDLOCK_RESTRICT_SELF,
	// Older kernels wake pthread_join before sched_process_exit, and a new thread may then reuse the thread's memory.
	unix.SYS_EXIT, unix.SYS_EXIT_GROUP,
	// The tracepoint does not show the ABI, so the numbers of i386 and ARM count for every process.
	23, 46, 70, 71, 81, 138, 139, 164, 170, // with 16-bit IDs
	203, 204, 206, 208, 210, 213, 214, 215, 216, // with 32-bit IDs
	172, 185, // prctl, capset
}

// compatCredentialCalls has the 32-bit unshare, setns, seccomp and execveat, and x32's execve and execveat.
var compatCredentialCalls = map[string][]int{
	"amd64": {310, 346, 354, 358, 520, 545},
	"arm64": {337, 375, 383, 387},
}[runtime.GOARCH]

// classifyCalls returns the value of trackerMemory.classes.
func classifyCalls() (classes [classCount]callClass) {
	if compatCredentialCalls == nil { // on another architecture, any call may change credentials
		return classes
	}
	for number := range classes {
		classes[number] = stateStable
	}
	for _, number := range append(compatCredentialCalls, credentialCalls...) {
		classes[number] = 0
	}
	classes[unix.SYS_CHROOT] = stateChangingRoot
	return classes
}

// CredentialGeneration is zero if it is unknown. It can repeat after a billion system calls of one thread.
type CredentialGeneration uint64

// GetCredentialGeneration returns the same nonzero value twice only if the thread has neither
// exited nor entered one of credentialCalls in between. Any goroutine may call it, at any time.
// It also changes when the kernel skips a program, for any thread.
func (t *Thread) GetCredentialGeneration() CredentialGeneration {
	tracker, err := getTracker()
	if err != nil {
		return 0
	}
	if state := tracker.threads[t.id].state.Load(); state&stateStable != 0 {
		return CredentialGeneration(tracker.entrySkips.readCount()+tracker.endSkips.readCount())<<32 | CredentialGeneration(state)
	}
	return 0
}

// maxCacheAge is far too short for a CredentialGeneration to repeat.
const maxCacheAge = time.Second

// procCache is what has been read from /proc during one CredentialGeneration.
type procCache struct {
	generation CredentialGeneration
	createdAt  time.Time

	status         *threadStatus
	uidMap, gidMap *IDMap // nil until getIDMaps has read them
	foreignView    View   // zero in this process's namespaces
	// False is read again: it may come from an error, or from an ID map that is not written yet.
	sharesNamespaces, mapsAllIDs bool
	hasAddressSpace              bool // Thread.addressSpace is closed, or was opened in this generation
}

// getCache returns the thread's cache, which it empties unless that is certainly current.
func (t *Thread) getCache() *procCache {
	if t.request.isActive && t.request.hasCurrentCache { // a blocked thread cannot change its credentials
		return &t.cache
	}
	generation := t.GetCredentialGeneration()
	t.request.hasCurrentCache = t.request.isActive && generation != 0
	if generation == 0 || generation != t.cache.generation || time.Since(t.cache.createdAt) > maxCacheAge {
		t.cache.foreignView.close()
		t.cache = procCache{generation: generation, createdAt: time.Now()}
	}
	return &t.cache
}
