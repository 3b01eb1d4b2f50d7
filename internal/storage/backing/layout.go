package backing

// Names in the state directory, beside the log's.
const (
	OrphanDirectoryName    = "orphans"
	StageDirectoryName     = "stages" // made last, so it marks a complete state directory
	markerName             = "progress"
	AliasNoteDirectoryName = "aliases"
	AliasIndexName         = "alias-index"
	DetachedDirectoryName  = "detached"
	PairingName            = "pairing"
	ChangeJournalName      = "changes"
	ProbeName              = "probe"
	RollbackMarkerName     = "rolled-back"
	UnloggedChangeName     = "unlogged-change"
	FileSystemIDName       = "file-system"
	AcceptedRollbackName   = "rollback-accepted"
)

// DefaultUndoReserveSize is the size of the undo reserve beside a log of the default size.
const DefaultUndoReserveSize = 64 << 20

// MinRedoSpace is the free space below which writes are synced, so that a redo
// never needs the last blocks of the disk.
const MinRedoSpace = 16 << 20

// SectorSize is the unit of Attributes.BlockCount.
const SectorSize = 512

// CapabilitiesName is the xattr with the capabilities of a file, which a write removes.
const CapabilitiesName = "security.capability"
