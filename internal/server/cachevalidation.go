package server

import (
	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// validatedHolds are those that need no decision of package coherence.
const validatedHolds = protocol.HoldReference | protocol.HoldRead | protocol.HoldPages

// executeValidation answers l.request, which is a KindValidate. An error ends the link.
func (l *cacheLink) executeValidation() error {
	served := l.hub.volume
	served.GetFiller().RecordExternalChanges()
	isComplete := l.beginValidation()
	if err := served.WaitForLease(); err != nil {
		return err
	}
	l.finishValidation(isComplete)
	l.request = nil
	return nil
}

// tryValidation is executeValidation, and returns false instead of waiting. Repeating a validation changes nothing.
func (l *cacheLink) tryValidation() bool {
	served := l.hub.volume
	if !served.HasLease() || !served.GetFiller().AreExternalChangesRecorded() {
		return false
	}
	isComplete := l.beginValidation()
	if !served.HasLease() || served.Err() != nil {
		return false
	}
	l.finishValidation(isComplete)
	return true
}

// beginValidation ends with the read of the feed, and reports whether that lets replies pass.
func (l *cacheLink) beginValidation() (isComplete bool) {
	checks, result := l.request.Validation.Checks, &l.result.Validation
	l.prepareChecks(checks)
	l.hub.server.reportStep("holds-granted")
	result.Changes, result.Cursor, isComplete = l.hub.volume.GetFiller().ReadChanges(l.request.Validation.Cursor, result.Changes[:0])
	l.hub.server.reportStep("feed-read")
	return isComplete
}

// finishValidation enqueues the response. The primary has had its lease after beginValidation.
func (l *cacheLink) finishValidation(isComplete bool) {
	l.finishChecks(isComplete)
	result, witness := &l.result.Validation, l.hub.volume.GetWitness()
	l.result.Kind, l.result.ID = cachewire.KindValidate, l.request.ID
	result.Clock, result.Position, result.Seal = l.hub.volume.ReadClock(), witness.Position, witness.Seal
	l.stream.Enqueue(&l.result)
}

// prepareChecks does what precedes the read of the feed. It fills checkedClients and the results.
func (l *cacheLink) prepareChecks(checks []cachewire.Check) {
	result := &l.result.Validation
	result.Results, l.checkedClients = result.Results[:0], l.checkedClients[:0]
	if len(checks) == 0 {
		return
	}
	users := l.hub.server.options.Identity.TakeSnapshot()
	l.mu.RLock()
	defer l.mu.RUnlock()
	for index := range checks { // without a locked instruction in this loop, its cache misses overlap
		var checked checkedClient
		if client := l.clients[checks[index].Client]; client != nil {
			checked = checkedClient{client.main, client.account, checks[index].Holds != 0 && client.account.IsFull()}
		}
		l.checkedClients = append(l.checkedClients, checked)
	}
	for index, client := range l.checkedClients {
		result.Results = append(result.Results, client.prepareCheck(&checks[index], &users))
	}
}

// checkedClient is the client of a check. Its zero value has ended.
type checkedClient struct {
	main    *connection
	account *hold.Account
	isFull  bool // the check has holds, and account has no room for them
}

func (c checkedClient) prepareCheck(check *cachewire.Check, users *identity.Snapshot) cachewire.CheckResult {
	switch {
	case c.main == nil:
		return cachewire.CheckResult{Verdict: cachewire.VerdictEnded}
	case check.AccountVersion != 0 && check.AccountVersion != users.GetAccountVersion(check.UID):
		return cachewire.CheckResult{Verdict: cachewire.VerdictStaleAccount}
	case check.Holds != 0 && !c.grantCheckedHolds(check): // any other check writes no shared memory
		return cachewire.CheckResult{Verdict: cachewire.VerdictRefused}
	case check.NeedsDataVersion: // It advances only after the feed has the change.
		return cachewire.CheckResult{Verdict: cachewire.VerdictValid, DataVersion: c.main.volume.GetFiller().GetDataVersion(check.File)}
	}
	return cachewire.CheckResult{Verdict: cachewire.VerdictValid}
}

func (c checkedClient) grantCheckedHolds(check *cachewire.Check) bool {
	isUnlogged := check.Holds&protocol.HoldPages != 0 && !c.main.link.Session.HasHadPages.Load() // a restart would not wait for the pages
	return check.Holds&^validatedHolds == 0 && !isUnlogged && !c.isFull &&
		c.main.cachedCalls.grantHolds(c.account, protocol.CacheCall{Slot: check.Slot, Tag: check.Tag}, check.File, check.Holds)
}

// finishChecks does what follows the read of the feed.
func (l *cacheLink) finishChecks(isComplete bool) {
	var validCount uint64
	for index, client := range l.checkedClients {
		switch checked, main := &l.result.Validation.Results[index], client.main; {
		case checked.Verdict != cachewire.VerdictValid:
		case main.ctx.Err() != nil:
			checked.Verdict = cachewire.VerdictEnded
		case !isComplete:
			checked.Verdict = cachewire.VerdictRefused
		default:
			checked.RecallCount = main.recallCount.Load()
			if validCount++; validCount <= minReaderCount { // a sample, since it writes shared memory
				main.volume.AddReader(main.link)
			}
		}
	}
	clear(l.checkedClients)
	l.hub.validatedCount.Add(validCount)
}

func (s *Server) reportStep(step string) {
	if s.options.OnValidationStep != nil {
		s.options.OnValidationStep(step)
	}
}
