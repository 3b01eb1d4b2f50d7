package wal

// A batch of version 1 cannot be converted, since sector trailers would move the positions
// of later records. So the log is migrated at its first checkpoint, when the ring is empty:
//
//  1. Both checkpoint files get the snapshot, so no recovery needs a batch of version 1.
//  2. The file header gets version 2 and ringUnformatted. Earlier releases refuse the log from here on.
//  3. The ring is formatted.
//  4. The file header gets ringFormatted.
//
// Each step is durable before the next, and overwrites only allocated blocks. After a crash before
// step 2 is durable, the log has version 1. After a later one, Open repeats steps 2 to 4.

// Values of the file header's Sequence.
const (
	ringFormatted   = 0
	ringUnformatted = 1
)

// migrate requires that the newest checkpoint is durable, has the given snapshot, and starts at the end of the log.
func (l *Log) migrate(newest header, snapshot []byte) error {
	l.sequence++
	newest.Sequence = l.sequence
	if err := l.files.writeCheckpoint(newest, snapshot); err != nil {
		return err
	}
	return l.files.replaceRing(l.options, newest.Start)
}

// replaceRing runs steps 2 to 4 for a log that ends at position end.
func (f *files) replaceRing(options Options, end Position) error {
	if err := f.writeFileHeader(ringUnformatted); err != nil {
		return err
	}
	if err := options.removeFile(commitFileName); err != nil {
		return err
	}
	return f.formatRing(end)
}
