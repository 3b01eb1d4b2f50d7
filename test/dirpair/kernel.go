package dirpair

import (
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/kernel"
)

// ProbeKernel returns what this kernel offers on a mount.
func ProbeKernel(t require.TestingT) kernel.Features {
	features, err := kernel.Probe()
	require.NoError(t, err)
	return features
}

// GetKernelFeatures returns what this kernel offers on p's file system. A local disk lacks nothing.
func (p Pair) GetKernelFeatures(t require.TestingT) kernel.Features {
	if p.Cluster == nil {
		return kernel.Features{KeepsDentryAfterError: true, HasSharedMappings: true, HasBirthTime: true}
	}
	return ProbeKernel(t)
}
