package session

// Activity is what an administrator sees of a session.
type Activity struct {
	IdleTicks     int64 // lease ticks since the client was last heard
	BusySlotCount int
}

// ReadActivity returns the session's current Activity.
func (s *Session) ReadActivity() Activity {
	activity := Activity{IdleTicks: s.idleTicks.Load()}
	s.mu.Lock()
	defer s.mu.Unlock()
	for index := range s.slots {
		if s.slots[index].running != nil {
			activity.BusySlotCount++
		}
	}
	return activity
}
