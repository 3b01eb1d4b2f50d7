package exporter

import (
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/server/cache"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Server is the Source for a server.
type Server struct {
	ListVolumes func() map[string]*volume.Volume         // those whose calls it answers now
	ReadCaching func() map[string]server.CacheStatistics // of those volumes
	Cache       *cache.Server                            // of other servers' volumes; may be nil
	GetMirrors  func() failover.ServerStatus
}

func (s Server) listProblems() (problems []string) {
	for name, replica := range s.GetMirrors().Volumes {
		if replica.Role == failover.RoleFailed || replica.Role == failover.RoleWaiting || replica.Role == failover.RoleCatchingUp {
			problems = append(problems, "volume "+name+" is "+replica.Role+"; `nelfs status` gives the cause")
		}
	}
	for name, served := range s.ListVolumes() {
		if served.GetFlushAge() > doctor.MaxFlushAge {
			problems = append(problems, "volume "+name+" waits for its disk; read the kernel's log")
		} else if served.ProbeDisk() != nil {
			problems = append(problems, "the file system of volume "+name+" has failed; read the kernel's log")
		}
	}
	return problems
}

func (s Server) collect(out *samples) {
	if s.Cache != nil {
		out.withPrefix("cache_").addCache(s.Cache)
	}
	out = out.withPrefix("server_")
	for name, caching := range s.ReadCaching() {
		labeled := out.withLabel("volume", name)
		labeled.addGauge("caches", "Caches that mounts use now; zero unless the volume is hot.", float64(len(caching.Advertised)))
		labeled.addCounter("executed_calls_total", "File calls that this primary has executed, forwarded ones included.", caching.ExecutedCount)
		labeled.addCounter("cached_calls_total", "Calls that caches have answered, after this primary's validation.", caching.ValidatedCount)
	}
	for name, served := range s.ListVolumes() {
		out.withLabel("volume", name).addVolume(served.ReadStatistics())
	}
	mirrors := s.GetMirrors()
	for name, replica := range mirrors.Volumes {
		out.withLabel("volume", name).addReplica(replica)
	}
	if member := mirrors.Coordinator; member != nil {
		out.addFlag("coordinator_has_leader", "Whether this server's etcd member knows a leader.", member.HasLeader)
	}
}

func (s *samples) addCache(caches *cache.Server) {
	s.addCalls(caches.Hits.ReadCounts())
	for _, statistics := range caches.ReadStatistics() {
		labeled := s.withLabel("volume", statistics.Volume)
		labeled.addCounter("hits_total", "Calls that this cache has answered from its entries.", statistics.HitCount)
		labeled.addCounter("forwards_total", "Calls that it has passed to the primary.", statistics.ForwardCount)
		labeled.addCounter("declines_total", "Calls that it has told the mount to send to the primary.", statistics.DeclineCount)
		labeled.addCounter("fills_total", "Requests to the primary for entries.", statistics.FillCount)
		labeled.addCounter("validations_total", "Batches of replies that it has had the primary validate.", statistics.ValidationCount)
		labeled.addGauge("memory_bytes", "Size of its entries.", float64(statistics.MemorySize))
		labeled.addGauge("mounts", "Mounts that are attached.", float64(statistics.MountCount))
	}
}

func (s *samples) addReplica(replica failover.Status) {
	s.withLabel("role", replica.Role).addGauge("role", "Present for the role that this server's copy of the volume has.", 1)
	if replica.Peer == "" {
		return
	}
	s.addCounter("takeovers_total", "Times that this server has taken the volume over.", replica.TakeoverCount)
	s.addGauge("catch_up_remaining_bytes", "What a catch-up has found, and has yet to copy.", float64(replica.TotalByteCount-min(replica.ByteCount, replica.TotalByteCount)))
	if replica.Role == failover.RolePrimary {
		s.addFlag("standby_in_sync", "Whether this primary's standby can take over.", replica.IsInSync)
		s.addGauge("replication_lag_seconds", "How far this primary's standby is behind.", replica.Lag.Seconds())
	}
}

func (s *samples) addVolume(statistics volume.Statistics) {
	s.addCalls(statistics.Calls)
	for op, count := range statistics.Calls.ImmediateCalls {
		if count > 0 || protocol.Op(op) == protocol.OpLookup {
			s.withLabel("op", protocol.Op(op).String()).addCounter("immediate_calls_total", "Those of calls_total that an event loop has answered from memory, without a lock.", count)
		}
	}
	s.addCounter("duplicate_calls_total", "Retransmitted mutations that were answered from the reply table.", statistics.DuplicateCount)
	s.addGauge("busy_slots", "Session slots whose mutation is running.", float64(statistics.BusySlotCount))
	s.addGauge("sessions", "Sessions, connected or not.", float64(statistics.SessionCount))
	s.addGauge("connected_sessions", "Sessions that have a connection.", float64(statistics.ConnectedCount))
	s.addCounter("expired_sessions_total", "Sessions whose lease ran out.", statistics.ExpiryCount)
	s.addCounter("evicted_sessions_total", "Sessions that an administrator ended.", statistics.EvictionCount)
	s.addGauge("holds", "Files that clients have open or in use, once for each session and kind of use.", float64(statistics.HoldCount))
	s.addGauge("orphans", "Unlinked files that a client may still use.", float64(statistics.OrphanCount))
	s.addGauge("locks", "Locked ranges.", float64(statistics.LockCount))
	s.addGauge("lock_waits", "Blocked lock requests.", float64(statistics.LockWaitCount))

	log := statistics.Log
	s.addGauge("log_size_bytes", "Capacity of the log.", float64(log.Size))
	s.addGauge("log_used_bytes", "Part of the log that no checkpoint has freed.", float64(log.UsedSize))
	s.addCounter("log_written_bytes_total", "The log's durable position.", log.Position)
	s.addGauge("log_waiters", "Mutations that wait for room in the log.", float64(log.WaiterCount))
	s.addHistogram("log_flush_duration_seconds", "Time that each flush of the log took.", log.Flushes)
	s.addGauge("log_flush_age_seconds", "How long the running flush has taken so far.", log.FlushAge.Seconds())
	s.addHistogram("checkpoint_duration_seconds", "Time that each checkpoint took.", log.Checkpoints)

	usage := statistics.Usage
	s.addGauge("size_bytes", "Capacity of the volume's file system.", float64(usage.BlockCount*usage.BlockSize))
	s.addGauge("available_bytes", "Space that users can still fill.", float64(usage.AvailableBlockCount*usage.BlockSize))
	s.addGauge("inodes", "Inodes of the volume's file system.", float64(usage.FileCount))
	s.addGauge("free_inodes", "Unused inodes.", float64(usage.FreeFileCount))
}
