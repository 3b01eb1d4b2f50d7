package annotation

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A mount only logs this failure, and is slower.
func TestWakerLoadsWhereverTheAnnotationDoes(t *testing.T) {
	var cpus unix.CPUSet
	for cpu := range minDeferringCPUCount {
		cpus.Set(cpu)
	}
	_, annotationErr := joinSource(programName)
	waker, err := NewWaker(&cpus)
	for attempt := 0; attempt < 2 && err == nil; attempt++ {
		err = waker.Attach()
		waker.Detach()
	}
	require.Equal(t, annotationErr == nil, err == nil, "annotation: %v; waker: %+v", annotationErr, err)
}
