package dirpair

import (
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/fusefs"
)

// ProbeKernel returns what this kernel offers on a mount.
func ProbeKernel(t require.TestingT) fusefs.KernelFeatures {
	features, err := fusefs.ProbeKernel()
	require.NoError(t, err)
	return features
}

// GetKernelFeatures returns what this kernel offers on p's file system. A local disk lacks nothing.
func (p Pair) GetKernelFeatures(t require.TestingT) fusefs.KernelFeatures {
	if p.Cluster == nil {
		return fusefs.KernelFeatures{KeepsDentryAfterError: true, HasSharedMappings: true, HasBirthTime: true}
	}
	return ProbeKernel(t)
}
