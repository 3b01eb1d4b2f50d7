package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/doctor"
)

// The errors of the control client end in their remedy.
func newUnreachableFinding(err error) doctor.Finding {
	cause, remedy, hasRemedy := strings.Cut(err.Error(), "; ")
	if !hasRemedy {
		remedy = "run `nelfs doctor` on that server, and read its log"
	}
	return doctor.Finding{Level: doctor.Failure, Check: "network", Detail: cause, Remedy: remedy}
}

func readTime(*http.Request, struct{}) (time.Time, error) { return time.Now(), nil }

// getClockOffset returns the least by which a clock that showed remote while the
// request was under way is ahead of this host's.
func (a *answer[Value]) getClockOffset(remote time.Time) time.Duration {
	return max(0, remote.Sub(a.received)) + min(0, remote.Sub(a.sentAt))
}

// CheckClocks compares each server's clock with this host's. It needs no administrator's certificate.
func (c *Cluster) CheckClocks(ctx context.Context) (findings []doctor.Finding) {
	for _, result := range askServers[time.Time](ctx, c, "", routeTime, nil, 0) {
		if result.err != nil {
			findings = append(findings, newUnreachableFinding(result.err))
		} else {
			findings = append(findings, doctor.CheckClockOffset(result.server.Name, result.getClockOffset(result.value)))
		}
	}
	return findings
}

// diagnosis is one server's answer.
type diagnosis struct {
	Findings []doctor.Finding
	Time     time.Time
}

func (s *Service) listFindings(*http.Request, struct{}) (diagnosis, error) {
	return diagnosis{slices.Concat(s.Diagnose(), s.checkUsers(), s.checkVolumes()), time.Now()}, nil
}

const diskFailureRemedy = "read that server's kernel log; stop the server, repair the disk and mount it again"

// probeDisks returns the cause for each served volume whose file system has failed.
func (s *Service) probeDisks() map[string]string {
	failures := map[string]string{}
	for name, served := range s.ListVolumes() {
		if err := served.ProbeDisk(); err != nil {
			failures[name] = err.Error()
		}
	}
	return failures
}

// checkVolumes returns the failures that only the running server knows.
func (s *Service) checkVolumes() (findings []doctor.Finding) {
	for name, cause := range s.probeDisks() {
		findings = append(findings, doctor.Finding{Level: doctor.Failure, Check: "disk", Detail: "the file system of " + name + " has failed: " + cause, Remedy: diskFailureRemedy})
	}
	for name, replica := range s.GetMirrors().Volumes {
		if replica.Role == failover.RoleFailed {
			findings = append(findings, doctor.Finding{Level: doctor.Failure, Check: "volume", Detail: name + " has stopped: " + replica.Error, Remedy: "do as that says"})
		}
	}
	slices.SortFunc(findings, func(a, b doctor.Finding) int { return strings.Compare(a.Detail, b.Detail) })
	return findings
}

func (s *Service) checkUsers() (findings []doctor.Finding) {
	for _, problem := range s.ListUserProblems() {
		level := doctor.Warning
		if problem.AffectsAll {
			level = doctor.Failure
		}
		findings = append(findings, doctor.Finding{Level: level, Check: "users", Detail: problem.Detail, Remedy: problem.Remedy})
	}
	return findings
}

// Diagnose returns the problems that the running servers find on their own
// hosts, and those of their clocks. One that several have is reported once.
func (c *Cluster) Diagnose(ctx context.Context) (findings []doctor.Finding) {
	serversByProblem, healthyCount := map[doctor.Finding][]string{}, 0
	answers := askServers[diagnosis](ctx, c, "", routeFindings, nil, 0)
	for _, result := range answers {
		if result.err != nil {
			findings = append(findings, newUnreachableFinding(result.err))
			continue
		}
		findings = append(findings, doctor.CheckClockOffset(result.server.Name, result.getClockOffset(result.value.Time)))
		problems := doctor.SelectProblems(result.value.Findings)
		for _, problem := range problems {
			if serversByProblem[problem] = append(serversByProblem[problem], result.server.Name); len(serversByProblem[problem]) == 1 {
				findings = append(findings, problem)
			}
		}
		if len(problems) == 0 {
			healthyCount++
		}
	}
	for index, problem := range findings {
		if servers := serversByProblem[problem]; servers != nil {
			findings[index].Detail = fmt.Sprintf("%s (on %s)", problem.Detail, strings.Join(servers, ", "))
		}
	}
	if healthyCount > 0 {
		findings = append(findings, doctor.Finding{Level: doctor.OK, Check: "servers", Detail: fmt.Sprintf("%d of %d find no problem on their hosts", healthyCount, len(answers))})
	}
	return findings
}
