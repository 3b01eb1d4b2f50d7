package holdcount

import "nelmark.example/nelfs/internal/wire/protocol"

// Program is a file with HoldExecute.
type Program struct {
	File protocol.FileID
	// These are from the first execution.
	Size       uint64
	ModifyTime protocol.Timestamp
	// IsUnprotected: a session has ended since the file was last known to be unchanged.
	IsUnprotected bool
}

// AddProgram records the version of the file that reply opens for execution, if it does.
func (t *Table) AddProgram(reply *protocol.Reply) {
	if file := reply.GrantedFile; reply.Granted&protocol.HoldExecute != 0 && t.programs[file] == nil && len(reply.Entries) > 0 {
		attributes := &reply.GetLastEntry().Attributes
		t.programs[file] = &Program{File: file, Size: attributes.Size, ModifyTime: attributes.ModifyTime}
	}
}

// FindProgram returns nil unless file has HoldExecute.
func (t *Table) FindProgram(file protocol.FileID) *Program { return t.programs[file] }

// UnprotectPrograms follows the end of a session.
func (t *Table) UnprotectPrograms() {
	for _, program := range t.programs {
		program.IsUnprotected = true
	}
}
