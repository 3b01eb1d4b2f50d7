package volume

import (
	"cmp"
	"log/slog"
	"time"

	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// DefaultLease is how long a session outlives its client's last frame.
const DefaultLease = 60 * time.Second

// Options describe a volume.
type Options struct {
	ExportDirectory string
	// StateDirectory holds the log and the orphans. It is outside the export
	// and on the same mount, because an orphan is a hard link.
	StateDirectory string
	// WitnessPath, unless it is empty, is a file on another disk that reveals a rollback of this one.
	WitnessPath string
	// NamespacePath is the volume's path in a signed map, and otherwise empty.
	NamespacePath string
	// AllowUnsafeFileSystem accepts a file system on which a power loss may
	// lose or half-apply calls. A killed server is still recovered exactly.
	AllowUnsafeFileSystem bool
	// IsReadOnly requires a tree on a read-only mount. Its StateDirectory has only sessions and locks, and may be on any file system.
	IsReadOnly bool
	Lease      time.Duration // 0 selects DefaultLease
	Logger     *slog.Logger  // nil selects slog.Default
	// GetLease, unless it is nil or returns zero, replaces Lease. It is called at each tick.
	GetLease func() time.Duration
	Quotas   Quotas // may be nil
	// OnForeignChange is told of each change that another process makes in the
	// export directory. If it is nil, there must be none while the volume is open.
	OnForeignChange func(treewatch.Report)
	// OnRecoveryStep, unless it is nil, is called while a recovery makes progress, and for each change that a standby applies. It must not block.
	OnRecoveryStep func()
	// keepsExtensions is for AcceptRollback; see recovery.Redo.Run.
	keepsExtensions bool

	// The remaining fields are for tests.
	Clock              func() time.Duration
	ReadFileClock      func() (protocol.Timestamp, error)
	MaxSessionsPerHost int
	MaxAliasChanges    int
	MaxJournalSize     int
	PairingMargin      time.Duration
	// FlushDelay and SyncInterval pace the background flush of the log and sync of the tree.
	FlushDelay, SyncInterval time.Duration
	// KeepsIdleMarks makes the deferral of a write independent of the time since the previous one.
	KeepsIdleMarks  bool
	ReplayTimeout   time.Duration
	LogSize         int64
	ListingCapacity int64
	OpenLogFile     func(path string) (wal.File, error)
	// OnStep runs between the steps of mutations, checkpoints and recovery. An
	// error stands for a failed flush, and stops the volume.
	OnStep func(step string) error
}

func (o *Options) setDefaults() {
	o.Lease = cmp.Or(o.Lease, DefaultLease)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.MaxSessionsPerHost = cmp.Or(o.MaxSessionsPerHost, 8192)
	o.FlushDelay, o.SyncInterval = cmp.Or(o.FlushDelay, recordlog.DefaultFlushDelay), cmp.Or(o.SyncInterval, recordlog.DefaultSyncInterval)
	o.MaxAliasChanges, o.PairingMargin = cmp.Or(o.MaxAliasChanges, defaultMaxAliasChanges), cmp.Or(o.PairingMargin, defaultPairingMargin)
	o.MaxJournalSize = cmp.Or(o.MaxJournalSize, changejournal.DefaultMaxSize)
	o.ListingCapacity = cmp.Or(o.ListingCapacity, readdir.GetDefaultCapacity())
	o.ReplayTimeout = cmp.Or(o.ReplayTimeout, visibility.DefaultReplayTimeout)
	if o.OnRecoveryStep == nil {
		o.OnRecoveryStep = func() {}
	}
	if o.Clock == nil {
		o.Clock = bootclock.ReadUptime // unlike Go's monotonic clock, it advances while the machine is suspended
	}
}

// getSessionLease returns how long a silent session lasts.
func (o *Options) getSessionLease() time.Duration {
	if o.GetLease == nil {
		return o.Lease
	}
	return cmp.Or(o.GetLease(), o.Lease)
}

func (o *Options) getLogOptions() wal.Options {
	const readOnlyLogSize = 4 << 20
	options := wal.Options{Directory: o.StateDirectory, Size: o.LogSize, OpenFile: o.OpenLogFile}
	if o.IsReadOnly {
		options.Size = cmp.Or(options.Size, readOnlyLogSize)
	}
	return options
}
