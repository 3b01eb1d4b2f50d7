package coordinator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	clientv3 "go.etcd.io/etcd/client/v3"

	"nelmark.example/nelfs/internal/cluster/config"
)

// A member that continues alone may have been lagging, and nothing shows by how
// much. An old record can name a stale replica as in sync, so all records are
// deleted, and the member serves no client until they are. A file carries that
// duty through a crash.
const staleRecordsFileName = "stale-records"

func (m *member) getStaleRecordsPath() string {
	return filepath.Join(m.coordinator.options.Directory, staleRecordsFileName)
}

// loadStaleRecordsFlag sets hasTrustedRecords from the directory.
func (m *member) loadStaleRecordsFlag() error {
	_, err := os.Stat(m.getStaleRecordsPath())
	if errors.Is(err, os.ErrNotExist) {
		m.hasTrustedRecords.Store(true)
		return nil
	}
	return err
}

// markRecordsStale precedes a forced start.
func (m *member) markRecordsStale() error {
	m.hasTrustedRecords.Store(false)
	return config.ReplaceFile(m.getStaleRecordsPath(), nil, 0o600)
}

// deleteStaleRecords completes a recovery through local, if one is incomplete.
func (m *member) deleteStaleRecords(ctx context.Context, local *clientv3.Client) error {
	if m.hasTrustedRecords.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	deleted, err := local.Delete(ctx, recordPrefix, clientv3.WithPrefix())
	if err != nil {
		return fmt.Errorf("delete the records that may be stale: %w", err)
	}
	if err := errors.Join(os.RemoveAll(m.getStaleRecordsPath()), m.directory.Load().Sync()); err != nil {
		return err
	}
	m.hasTrustedRecords.Store(true)
	m.logger.Warn("deleted the volumes' records, which may be stale", "record_count", deleted.Deleted,
		"remedy", "run `nelfs volume force-primary` for each volume that `nelfs coordinator recover` did not restore")
	return nil
}
