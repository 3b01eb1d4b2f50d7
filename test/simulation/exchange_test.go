package simulation

import (
	"os"
	"path/filepath"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Two directories are exchanged while others resolve a path through one of
// them. The file at its end has size 0 or 1, which tells the directories apart.
var exchangedNames = [2]string{"outer/first", "outer/second"}

const exchangedSuffix = "/inner/file"

func createExchangedDirectories(export string) error {
	for size, name := range exchangedNames {
		path := filepath.Join(export, name+exchangedSuffix)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, make([]byte, size), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (m *mount) runExchanges() {
	for m.waitForRound() {
		for count := 0; count < 4 && !m.isKilled; count++ {
			if m.drawPercent(25) {
				m.recordCall(&m.exchanges, protocol.Request{
					Op: protocol.OpRename, Mode: unix.RENAME_EXCHANGE,
					Target: protocol.Location{Path: exchangedNames[0]}, Destination: &protocol.Location{Path: exchangedNames[1]},
				})
			} else {
				m.releaseHolds(m.recordCall(&m.exchangeLookups, protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: exchangedNames[0] + exchangedSuffix}}))
			}
		}
	}
}

// auditExchanges checks the calls against a register of one bit, and removes the files.
func (m *mount) auditExchanges() {
	var operations []porcupine.Operation
	addOperation := func(record *callRecord, getNextStates func(size uint64) []any) {
		if record.reply.Errno != 0 && !isOutcomeUnknown(record.reply) {
			m.reportViolation("wrong reply: a call at %v on the exchanged directories failed with %v", record.start, record.reply.Errno)
		}
		operations = append(operations, porcupine.Operation{Input: getNextStates, Call: int64(record.start), Return: int64(record.end)})
	}
	for _, exchange := range m.exchanges {
		addOperation(exchange, func(size uint64) []any {
			if isOutcomeUnknown(exchange.reply) {
				return []any{size, 1 - size}
			}
			return []any{1 - size}
		})
	}
	sizes := map[protocol.FileID]uint64{} // by each directory below "outer"
	for _, lookup := range m.exchangeLookups {
		reply := lookup.reply
		addOperation(lookup, func(size uint64) []any {
			if reply.Errno == 0 && reply.GetLastEntry().Attributes.Size != size {
				return nil
			}
			return []any{size}
		})
		for index := 1; reply.Errno == 0 && index < len(reply.Entries); index++ {
			id, size := reply.Entries[index].Node.ID, reply.GetLastEntry().Attributes.Size
			if expected, exists := sizes[id]; exists && expected != size {
				m.reportViolation("mixed path: a lookup at %v has entries of both directories", lookup.start)
			}
			sizes[id] = size
		}
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{uint64(0)} },
		Step: func(size, input, _ any) []any { return input.(func(uint64) []any)(size.(uint64)) },
	}
	if !porcupine.CheckOperations(model.ToModel(), operations) {
		m.reportViolation("the exchanges of directories are not linearizable")
	}
	for _, name := range exchangedNames {
		m.call(protocol.Request{Op: protocol.OpUnlink, Target: protocol.Location{Path: name + exchangedSuffix}})
	}
}
