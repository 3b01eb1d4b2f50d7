package farm

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
)

// revokeLicenses removes half of the users from a group at the peak of the Revoke phase, which began at start.
// It then tells the workers, which check their later calls. All hosts call it while the workers run.
func (h *host) revokeLicenses(ctx context.Context, start time.Time) error {
	if err := sleepUntil(ctx, start.Add(h.estimatePeak(workload.Revoke))); err != nil {
		return err
	}
	// Only the volume's primary learns of it, so its caches must follow that server's database.
	if h.index == h.listReplicas()[workload.SoftwareVolume][0] {
		_, group := workload.FormatAccounts(true)
		path := filepath.Join(getNodeDirectory(h.getServer(h.index)), groupFileName)
		if err := errors.Join(os.WriteFile(path+".new", group, 0o600), os.Rename(path+".new", path)); err != nil {
			return err
		}
	}
	if err := h.member.Wait(); err != nil || h.isServer() {
		return err
	}
	return os.WriteFile(workload.GetNoticePath(h.workerPath), nil, 0o600)
}
