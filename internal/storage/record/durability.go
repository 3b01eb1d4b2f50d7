package record

// Durability is how the effect of an intent survives a power loss.
type Durability uint8

const (
	// DurableByRedo: the intent has all that redo needs.
	DurableByRedo Durability = iota
	// DurableBySync: redo cannot repeat the intent, so its file is synced before the outcome is appended.
	DurableBySync
	// DurableByBatchSync: the intent omits its payload, so its file is synced, with others, before the outcome is appended. See package recordlog.
	DurableByBatchSync
)

// IsSynced reports whether the intent is DurableBySync.
func (i *Intent) IsSynced() bool { return i.Durability == DurableBySync }

// IsUnlogged reports whether the intent is DurableByBatchSync.
func (i *Intent) IsUnlogged() bool { return i.Durability == DurableByBatchSync }

// OmitPayload chooses between the two values that need no sync of their own.
func (i *Intent) OmitPayload(isOmitted bool) {
	if isOmitted {
		i.Durability = DurableByBatchSync
	} else if i.IsUnlogged() {
		i.Durability = DurableByRedo
	}
}
