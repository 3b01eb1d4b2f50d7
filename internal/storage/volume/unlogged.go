package volume

// syncUnloggedFiles runs before each write of the log.
func (v *Volume) syncUnloggedFiles() error {
	v.unlogged.PayloadSize.Store(0)
	mirror := v.link.Mirror.Load()
	if mirror == nil {
		return v.unlogged.SyncAll(v.lifecycle)
	}
	waitForStandby := (*mirror).SyncPayloads()
	if err := v.unlogged.SyncAll(v.lifecycle); err != nil {
		return err
	}
	return waitForStandby()
}
