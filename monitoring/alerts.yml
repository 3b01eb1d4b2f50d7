# Prometheus alert rules for nelfs. "critical" means that programs are blocked or failing now.
groups:
  - name: nelfs
    rules:
      - alert: NelfsServerDown
        expr: up{job="nelfs-server"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Server {{ $labels.instance }} does not answer.
          remedy: Start nelfs-server there, or read its log. `nelfs status` shows the volumes affected.

      - alert: NelfsVolumeUnreachable
        # Half of the mounts, so that one workstation's network is not an outage.
        expr: sum by (volume) (nelfs_mount_volume_unavailable) >= on () group_left count(nelfs_mount_volumes) / 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} mounts cannot use volume {{ $labels.volume }}."
          remedy: Run `nelfs status`. If the volume is ok there, run `nelfs doctor` on a workstation.

      - alert: NelfsCallsTimingOut
        expr: count(increase(nelfs_mount_unanswered_calls_total[5m]) > 0) > 0
        labels: {severity: warning}
        annotations:
          summary: Programs on {{ $value }} mounts got ETIMEDOUT or EIO.
          remedy: Each mount's log has the path, user, server and outcome of those calls.

      - alert: NelfsDiskStalled
        expr: nelfs_server_log_flush_age_seconds > 5
        labels: {severity: critical}
        annotations:
          summary: Volume {{ $labels.volume }} on {{ $labels.instance }} has waited {{ $value | humanizeDuration }} for a flush.
          remedy: Read that server's kernel log. Thaw the file system if it is frozen.

      - alert: NelfsMutationsStuck
        expr: >
          nelfs_server_busy_slots > 0 and on (instance, volume)
          sum by (instance, volume) (rate(nelfs_server_call_duration_seconds_count{class=~"write|mutation"}[1m])) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} mutations of volume {{ $labels.volume }} run on {{ $labels.instance }}, and none finishes."
          remedy: Read that server's kernel log. With a healthy disk, save its goroutine profile and restart it.

      - alert: NelfsLogFull
        expr: nelfs_server_log_waiters > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Mutations of volume {{ $labels.volume }} wait for a checkpoint on {{ $labels.instance }}.
          remedy: The disk is slower than the writers. Find them with `nelfs top --sort bytes`.

      - alert: NelfsSlowCalls
        expr: >
          histogram_quantile(0.99, sum by (instance, volume, le) (rate(nelfs_server_call_duration_seconds_bucket{class="metadata"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 1% of lookups in volume {{ $labels.volume }} take more than {{ $value | humanizeDuration }}.
          remedy: Find the load with `nelfs top --sort time`, and check the server's CPU and disk.

      - alert: NelfsIOErrors
        expr: increase(nelfs_server_call_errors_total{errno="EIO"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.volume }} on {{ $labels.instance }} gives EIO.
          remedy: Read that server's kernel log. A client that lost its locks with its session gets EIO too.

      - alert: NelfsVolumeAlmostFull
        expr: nelfs_server_available_bytes / nelfs_server_size_bytes < 0.05 or nelfs_server_free_inodes / nelfs_server_inodes < 0.05
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.volume }} has {{ $value | humanizePercentage }} of its bytes or inodes free.
          remedy: Delete files or grow the file system. Unlinked files take space until their last close.

      - alert: NelfsVolumeFailed
        expr: nelfs_server_role{role="failed"}
        labels: {severity: critical}
        annotations:
          summary: Volume {{ $labels.volume }} has stopped on {{ $labels.instance }}.
          remedy: "`nelfs status` gives the cause. Repair it, and the server opens the volume again."

      - alert: NelfsNoPrimary
        expr: count by (volume) (nelfs_server_role) unless count by (volume) (nelfs_server_role{role=~"primary|unmirrored"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server serves volume {{ $labels.volume }}.
          remedy: Run `nelfs status`. Start the server that has the current copy, and a majority of the coordinators.

      - alert: NelfsMirrorDegraded
        expr: nelfs_server_standby_in_sync == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.volume }} has no standby that could take over from {{ $labels.instance }}.
          remedy: Start its other server, and watch it catch up with `nelfs volume wait-sync`.

      - alert: NelfsReplicationLag
        expr: nelfs_server_replication_lag_seconds > 1 and nelfs_server_standby_in_sync == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The standby of volume {{ $labels.volume }} is {{ $value | humanizeDuration }} behind.
          remedy: Check the standby's disk, and the network between the two servers.

      - alert: NelfsCoordinatorWithoutLeader
        expr: nelfs_server_coordinator_has_leader == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: etcd on {{ $labels.instance }} has no leader, so no standby can take over.
          remedy: Start a majority of the coordinators, which `nelfs status` lists.

      - alert: NelfsCertificateExpiring
        expr: nelfs_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
          remedy: It has not been renewed. Run `nelfs doctor` on that host, and read its log.
