//go:build !race

package keylock

// Only a build with the race detector tracks the keys that each goroutine holds.

func (*Table) addHeldKey(Key)    {}
func (*Table) removeHeldKey(Key) {}
