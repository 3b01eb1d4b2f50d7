package tuning

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLoopsOnOneCPUClaimAllAndKeepTheirAffinity(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, claimed, final unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	table, sharedCPU, claims := new(cpuTable), getCPU(), make([]CPUClaim, allowed.Count())
	for range 2 {
		for index := range claims {
			claims[index].leaveOtherCPU(table, sharedCPU)
			claimed.Set(claims[index].cpu)
		}
		require.Equal(t, allowed, claimed)
		require.Equal(t, sharedCPU, claims[0].cpu)
	}

	var excess CPUClaim
	excess.leaveOtherCPU(table, sharedCPU)
	require.Nil(t, excess.slot)
	claims[0].Release()
	excess.leaveOtherCPU(table, sharedCPU)
	require.Same(t, &table[sharedCPU], excess.slot)
	require.NoError(t, unix.SchedGetaffinity(0, &final))
	require.Equal(t, allowed, final)
}
