package coherence

import (
	"math"
	"time"

	"nelmark.example/nelfs/internal/storage/reservation"
	"nelmark.example/nelfs/internal/storage/tree"
)

// Each quota with a limit has an account too, so a fault on a hole fails once the reserved pages would exceed that limit.
// Other calls do not ask those accounts, and pay nothing for them. If they take the quota of
// a reserved page, its writeback is exempt. So usage can exceed a limit by the pages that were reserved within it.

// listQuotaAccounts returns those of the limits that apply to file, which has attributes and is not O_PATH.
func (m *Manager) listQuotaAccounts(file *tree.File) (accounts []*reservation.Account) {
	for _, quota := range m.Tree.ListQuotas(file) {
		if m.Tree.GetQuotaSpace(quota) == math.MaxUint64 {
			continue
		}
		account, isKnown := m.quotaAccounts.Load(quota)
		if !isKnown {
			getAvailableSize := func() uint64 { return min(m.Tree.GetQuotaSpace(quota), math.MaxInt64/2) }
			account, _ = m.quotaAccounts.LoadOrStore(quota, m.space.NewQuotaAccount(getAvailableSize))
		}
		accounts = append(accounts, account.(*reservation.Account))
	}
	return accounts
}

// makeRoomInQuotas reports whether each of quotas has room for a fault, after any recall that this needs. Concurrent faults may each get the last page.
func (m *Manager) makeRoomInQuotas(quotas []*reservation.Account, size uint64, beforeWait func() time.Time) bool {
	for _, quota := range quotas {
		// XFS charges the blocks that it keeps beyond the ends of files, and frees them before it refuses a local fault.
		if !quota.MakeRoom(size, beforeWait) && (m.Tree.FreeSpeculativeBlocks() != nil || !quota.MakeRoom(size, beforeWait)) {
			return false
		}
		quota.EndAllocation(size)
	}
	return true
}
