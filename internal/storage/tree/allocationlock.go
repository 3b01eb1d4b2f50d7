package tree

import "sync"

// allocationLocks has a *sync.RWMutex for each device number, since all trees on a file system share its free space and quotas.
var allocationLocks sync.Map

func getAllocationLock(device uint64) *sync.RWMutex {
	lock, _ := allocationLocks.LoadOrStore(device, new(sync.RWMutex))
	return lock.(*sync.RWMutex)
}

// Allocate runs system calls while no AllocateExclusively does on this file system. action must call neither.
func (t *Tree) Allocate(action func() error) error {
	t.allocationLock.RLock()
	defer t.allocationLock.RUnlock()
	return action()
}

// AllocateExclusively is Allocate for an action that turns the quotas off, or frees blocks for its own use.
func (t *Tree) AllocateExclusively(action func() error) error {
	t.allocationLock.Lock()
	defer t.allocationLock.Unlock()
	return action()
}

// SharesFileSystem reports whether both trees are on one file system.
func (t *Tree) SharesFileSystem(other *Tree) bool { return t.device == other.device }

// GetDevice returns the device number of the tree's file system.
func (t *Tree) GetDevice() uint64 { return t.device }
