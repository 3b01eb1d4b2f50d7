// Package signalchan operates, without blocking, on channels that carry no data.
package signalchan

// IsClosed is for a channel on which nothing is sent.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// Trigger wakes the receiver of a channel with capacity one.
func Trigger(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
