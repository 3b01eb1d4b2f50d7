package pagecache

import "nelmark.example/nelfs/internal/mount/inode"

// ExtendKernelSize raises i_size, and returns false if that is not known to have taken effect. It does not wait
// for a READ of the last page, which may be waiting for a write, and that write for a refresh. It does
// wait for writeback, so neither a writeback nor a truncation may call it.
func (m *Manager) ExtendKernelSize(file *inode.Node, size uint64) bool {
	if !m.HasPages(file) {
		m.notifySize(file, size)
		return true
	}
	for {
		if started := getSize(file).BeginExtension(size); started != nil {
			return getSize(file).Extend(started, func() { m.notifySize(file, size) })
		}
		m.DropOutdatedTail(file)
	}
}

// notifySize raises i_size to size.
func (m *Manager) notifySize(file *inode.Node, size uint64) {
	getSize(file).CountNotification(size, 1)
	defer getSize(file).CountNotification(size, -1)
	// If i_size is size already, ExtendSize would let a reply in flight lower it.
	m.device.InvalidateAttributes(file.ID)
	m.device.ExtendSize(file.ID, size)
}
