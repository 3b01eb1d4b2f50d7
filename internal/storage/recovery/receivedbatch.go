package recovery

import (
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
)

// ReceivedBatch is a part of the primary's log, and its position in the standby's.
type ReceivedBatch struct {
	*record.ShippedBatch
	Position wal.Position
	records  []decodedRecord // nil unless DecodeRecords has run
}

type decodedRecord struct {
	*record.Record
	primaryPosition wal.Position
}

// DecodeRecords takes the decoding off the goroutine that applies b. Applying modifies the records, so b then has one use.
// It leaves an invalid record for that use to report.
func (b *ReceivedBatch) DecodeRecords() {
	var records []decodedRecord
	err := b.visitRecords(func(_, primaryPosition wal.Position, next *record.Record) error {
		records = append(records, decodedRecord{next, primaryPosition})
		return nil
	})
	if err == nil {
		b.records = records
	}
}

// visitRecords gives each record a position of its own inside the batch's.
func (b *ReceivedBatch) visitRecords(visit func(ownPosition, primaryPosition wal.Position, next *record.Record) error) error {
	position := b.Position
	for _, next := range b.records {
		position++
		if err := visit(position, next.primaryPosition, next.Record); err != nil {
			return err
		}
	}
	if b.records != nil {
		return nil
	}
	return b.ForEachRecord(func(primaryPosition wal.Position, data []byte) error {
		next, err := record.Decode(primaryPosition, data)
		if err != nil {
			return err
		}
		position++
		return visit(position, primaryPosition, next)
	})
}
