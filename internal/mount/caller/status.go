package caller

import (
	"bytes"
	"slices"
	"strconv"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// threadStatus is a part of /proc/TID/status. It is immutable.
type threadStatus struct {
	name, processID      string
	uids, gids           [fileSystemIDIndex + 1]uint32
	groups               []uint32
	effective, permitted uint32 // of protocol.FileCapabilities
}

// fileSystemIDIndex follows the real, effective and saved IDs.
const fileSystemIDIndex = 3

// ringThreadPrefix starts the names of io_uring's threads.
const ringThreadPrefix = "iou-"

// getStatus returns the thread's current status, which is empty after an error.
func (t *Thread) getStatus() (*threadStatus, error) {
	cache := t.getCache()
	if cache.status == nil {
		content, err := t.readFile(&t.status)
		if err != nil {
			return &threadStatus{}, err
		}
		cache.status = parseStatus(content)
	}
	return cache.status, nil
}

// parseStatus relies on the kernel's escaping newlines in the name, the only field that a user controls.
func parseStatus(content []byte) *threadStatus {
	status := new(threadStatus)
	for line := range bytes.Lines(content) {
		label, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimSpace(value)
		switch string(label) {
		case "Name":
			status.name = string(value)
		case "Tgid":
			status.processID = string(value)
		case "Uid":
			copy(status.uids[:], parseIDs(value))
		case "Gid":
			copy(status.gids[:], parseIDs(value))
		case "Groups":
			status.groups = parseIDs(value)
		case "CapEff":
			status.effective = parseFileCapabilities(value)
		case "CapPrm":
			status.permitted = parseFileCapabilities(value)
		}
	}
	return status
}

func parseIDs(value []byte) (ids []uint32) {
	for field := range bytes.FieldsSeq(value) {
		id, _ := strconv.ParseUint(string(field), 10, 32) // the kernel prints only such numbers
		ids = append(ids, uint32(id))
	}
	return slices.Clip(ids)
}

func parseFileCapabilities(value []byte) uint32 {
	set, _ := strconv.ParseUint(string(value), 16, 64) // zero grants nothing
	return uint32(set) & protocol.FileCapabilities
}
