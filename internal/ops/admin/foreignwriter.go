package admin

import (
	"time"

	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/storage/treewatch"
)

// describeForeignWriter reports a change that was made directly in the export directory of a replica.
func (s *Status) describeForeignWriter(volume, server string, report treewatch.Report, isMirrored bool) {
	const check = "foreign writer"
	if report.Error != "" {
		s.addProblem(doctor.Warning, check, "give the server CAP_SYS_ADMIN, on a kernel with CONFIG_FANOTIFY, and restart it",
			"%s cannot watch the export directory of %s (%s), so it walks every path anew", server, volume, report.Error)
		return
	}
	repair := "run `sync` there, since the log lacks the change"
	if isMirrored {
		repair = "the other replica lacks the change, so run `nelfs volume compare " + volume + "` and repair the standby before a failover"
	}
	s.addProblem(doctor.Warning, check, "make changes through a mount; "+repair+"; restarting the server clears this report",
		"on %s at %s, process %d %q changed %q in the export directory of %s",
		server, report.Time.Format(time.RFC3339), report.PID, report.Command, report.Directory, volume)
}
