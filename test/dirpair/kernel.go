package dirpair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/kernel"
)

// ProbeKernel returns what this kernel offers on a mount.
func ProbeKernel(t require.TestingT) kernel.Features {
	features, err := kernel.Probe()
	require.NoError(t, err)
	return features
}

// SkipWithoutAnnotation ends a test of io_uring on a kernel whose mounts refuse it. TestMountWithoutAnnotation
// checks that refusal, and TestEnable that a kernel with the tracepoint has the annotation.
func SkipWithoutAnnotation(t *testing.T) {
	if err := ProbeKernel(t).AnnotationError; err != nil {
		t.Skip("a mount refuses io_uring on this kernel:", err)
	}
}

// GetKernelFeatures returns what this kernel offers on p's file system. A local disk lacks nothing.
func (p Pair) GetKernelFeatures(t require.TestingT) kernel.Features {
	if p.Cluster == nil {
		return kernel.Features{KeepsDentryAfterError: true, HasSharedMappings: true, HasBirthTime: true}
	}
	return ProbeKernel(t)
}
