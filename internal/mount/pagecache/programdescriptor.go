package pagecache

import (
	"os"
	"slices"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
)

// programDescriptor is a descriptor of another process. It may have been closed or reused since it was found.
type programDescriptor struct {
	threadID uint32
	number   int
}

// findUserDescriptor searches the threads that have last opened file or read its pages.
func (m *Manager) findUserDescriptor(file *inode.Node) (_ programDescriptor, isFound bool) {
	var threadIDs []uint32
	m.nodes.Lock()
	for open := range file.Handles {
		threadIDs = append(threadIDs, open.UserThreadID.Load())
	}
	m.nodes.Unlock()
	slices.Sort(threadIDs)
	return m.findDescriptor(file, slices.Compact(threadIDs))
}

// findAnyDescriptor searches every process if findUserDescriptor fails. The next call starts with the one that it finds.
func (m *Manager) findAnyDescriptor(file *inode.Node) (found programDescriptor, isFound bool) {
	_, open := m.nodes.FindOpenFile(file.Reference.ID)
	if found, isFound = m.findUserDescriptor(file); isFound || open == nil {
		return found, isFound
	}
	if found, isFound = m.findDescriptor(file, caller.ListProcesses()); isFound {
		open.UserThreadID.Store(found.threadID)
	}
	return found, isFound
}

func (m *Manager) findDescriptor(file *inode.Node, threadIDs []uint32) (_ programDescriptor, isFound bool) {
	for _, threadID := range threadIDs {
		if int(threadID) == os.Getpid() {
			continue
		}
		if number, isFound := caller.NewThread(threadID).FindDescriptor(m.device.GetNumber(), file.Reference.ID.Inode); isFound {
			return programDescriptor{threadID, number}, true
		}
	}
	return programDescriptor{}, false
}
