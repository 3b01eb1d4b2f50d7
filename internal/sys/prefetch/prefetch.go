// Package prefetch loads memory into the CPU's cache ahead of its use.
//
// With thousands of connections, a call finds none of its connection's state in the cache. That state is some twenty objects, each
// reached through another, so their misses are serial. Loads from a list of their addresses overlap. See journal/call-cpu-time.md.
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	cacheLineSize    = 64
	bufferPrefixSize = 192 // an ordinary request
)

// List is ranges of memory, which it keeps from being collected. Its zero value is empty. One goroutine at a time uses it.
type List struct {
	ranges []memoryRange
	// UnresolvedCount counts the calls of Add that had no effect. They only cost speed.
	UnresolvedCount int
}

type memoryRange struct {
	start unsafe.Pointer
	size  uintptr
}

// Add appends the object that pointer points to or, with fieldNames, the field at that path from it. Pointers and interfaces are
// followed, also in the last field, and no other goroutine may be changing those. The fields may be unexported.
// A byte slice stands for the first bufferPrefixSize bytes of its array.
func (l *List) Add(pointer any, fieldNames ...string) {
	value := dereference(reflect.ValueOf(pointer))
	for _, name := range fieldNames {
		if value.Kind() != reflect.Struct {
			l.UnresolvedCount++
			return
		}
		value = dereference(value.FieldByName(name))
	}
	switch {
	case !value.CanAddr():
		l.UnresolvedCount++
	case value.Type() == reflect.TypeFor[[]byte]():
		l.ranges = append(l.ranges, memoryRange{value.UnsafePointer(), uintptr(min(value.Cap(), bufferPrefixSize))})
	default:
		l.ranges = append(l.ranges, memoryRange{value.Addr().UnsafePointer(), value.Type().Size()})
	}
}

func dereference(value reflect.Value) reflect.Value {
	for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	return value
}

// Load reads one byte of each cache line, while other goroutines may be writing them. Go has no prefetch
// instruction, so the meaningless result only keeps the compiler from removing the loads.
//
//go:norace
//go:noinline
func (l *List) Load() (sum byte) {
	for _, r := range l.ranges {
		for offset := uintptr(0); offset < r.size; offset += cacheLineSize - (uintptr(r.start)+offset)%cacheLineSize {
			sum += *(*byte)(unsafe.Add(r.start, offset))
		}
	}
	return sum
}
