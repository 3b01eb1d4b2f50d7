package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/mirror/replica"
	"nelmark.example/nelfs/internal/ops/provision"
)

// switchTimeout bounds each wait of a command that expects no copying.
const switchTimeout = 15 * time.Second

func init() {
	addAdminCommand(volumeCommand, "switch NAME [SERVER]", "Make a volume's standby its primary; with SERVER, only if that is not the primary already", 0,
		func(admin administrator, arguments []string) error {
			volume, target := arguments[0], append(arguments, "")[1]
			servers, err := admin.listReplicas(volume, target)
			if err == nil {
				err = failover.TakeSurvey(admin.ctx, admin.NewClient(), servers).CheckSwitch(volume, target)
			}
			if err != nil {
				return err
			}
			return admin.switchPrimary(volume, target)
		}).Args = cobra.RangeArgs(1, 2)

	addAdminCommand(volumeCommand, "wait-sync [NAME]", "Show the progress until a volume's standby, or every standby and coordinator, is in sync", 0,
		func(admin administrator, arguments []string) (err error) {
			if len(arguments) > 0 {
				_, err = admin.waitForSync(admin.ctx, arguments[0])
			} else {
				_, err = failover.WaitForSurvey(admin.ctx, admin.NewClient(), slices.Collect(maps.Keys(admin.GetMap().Servers)), os.Stdout, failover.Survey.CheckAll)
			}
			return err
		}).Args = cobra.MaximumNArgs(1)

	addAdminCommand(volumeCommand, "compare NAME", "Verify that a volume's two replicas are identical, while it is in use", 1,
		func(admin administrator, arguments []string) error { return admin.compareReplicas(arguments[0]) })

	addAdminCommand(volumeCommand, "rescan NAME", "Make a volume's standby catch up by a scan of every file, as after chattr on the primary's tree", 1,
		func(admin administrator, arguments []string) error { return admin.rescanVolume(arguments[0]) })

	var acceptsLoss bool
	addAdminCommand(volumeCommand, "force-primary NAME SERVER", "Serve a volume from a stale replica, or after etcd has lost its record", 2,
		func(admin administrator, arguments []string) error {
			return admin.forcePrimary(arguments[0], arguments[1], acceptsLoss)
		}).Flags().BoolVar(&acceptsLoss, "accept-data-loss", false, "discard the calls that this replica lacks, and end every session")

	addAdminCommand(volumeCommand, "remove-replica NAME SERVER", "Stop mirroring a volume on a server, switching away from it if needed; its files stay", 2,
		func(admin administrator, arguments []string) error {
			return admin.retireReplica(arguments[0], arguments[1])
		})

	var template provision.Replica
	addReplicaFlags(addAdminCommand(volumeCommand, "move NAME SERVER:/DIRECTORY", "Move an unmirrored volume to another server while it is in use", 2,
		func(admin administrator, arguments []string) error {
			return admin.moveVolume(template, arguments[0], arguments[1])
		}), &template)
}

func (a administrator) callServer(ctx context.Context, server, route string, input, output any) error {
	return a.NewClient().Call(ctx, a.GetMap().GetEndpoint(server), route, input, output)
}

// listReplicas returns the two servers of a mirrored volume, which must include server unless that is empty.
func (a administrator) listReplicas(volume, server string) ([]string, error) {
	switch servers := a.GetMap().Volumes[volume].Servers; {
	case len(servers) == 0:
		return nil, fmt.Errorf("there is no volume %q; see `nelfs volume list`", volume)
	case len(servers) == 1:
		return nil, fmt.Errorf("volume %q is not mirrored; see `nelfs volume add-replica`", volume)
	case server != "" && !slices.Contains(servers, server):
		return nil, fmt.Errorf("volume %q is on %v, not on %q", volume, servers, server)
	default:
		return servers, nil
	}
}

// waitForSync returns the status of the primary.
func (a administrator) waitForSync(ctx context.Context, volume string) (failover.Status, error) {
	servers, err := a.listReplicas(volume, "")
	if err != nil {
		return failover.Status{}, err
	}
	survey, err := failover.WaitForSurvey(ctx, a.NewClient(), servers, os.Stdout, func(survey failover.Survey) error { return survey.CheckSync(volume) })
	_, status, _ := survey.FindPrimary(volume) // CheckSync has the same error.
	return status, err
}

// waitForServers surveys servers until check passes, for at most switchTimeout.
func (a administrator) waitForServers(servers []string, check func(failover.Survey) error) (failover.Survey, error) {
	ctx, cancel := context.WithTimeout(a.ctx, switchTimeout)
	defer cancel()
	return failover.WaitForSurvey(ctx, a.NewClient(), servers, io.Discard, check)
}

// waitForPrimary waits until server serves the volume in at least minEpoch.
func (a administrator) waitForPrimary(volume, server string, minEpoch uint64) error {
	_, err := a.waitForServers([]string{server}, func(survey failover.Survey) error {
		if status := survey.Servers[server].Volumes[volume]; status.Role != failover.RolePrimary || status.Epoch < minEpoch {
			return errors.Join(survey.Errors[server], fmt.Errorf("%s has not become the primary of %s; it is %v", server, volume, status))
		}
		return nil
	})
	if err == nil {
		fmt.Printf("%s is the primary of %s.\n", server, volume)
	}
	return err
}

// switchPrimary makes target the primary, or the standby if target is empty.
func (a administrator) switchPrimary(volume, target string) error {
	servers, err := a.listReplicas(volume, target)
	if err != nil {
		return err
	}
	survey, err := a.waitForServers(servers, func(survey failover.Survey) error { return survey.CheckLease(volume, target) })
	if err != nil {
		return err
	}
	if primary, status, err := survey.FindPrimary(volume); err == nil && primary == target && status.Error == "" {
		return a.waitForPrimary(volume, target, 0)
	}
	ctx, cancel := context.WithTimeout(a.ctx, switchTimeout)
	defer cancel()
	primary, err := a.waitForSync(ctx, volume)
	if err != nil {
		return err
	} else if target != "" && primary.Peer != target {
		return a.waitForPrimary(volume, target, 0)
	}
	if err := a.callServer(a.ctx, getOther(servers, primary.Peer), failover.SwitchRoute, volume, nil); err != nil {
		return err
	}
	return a.waitForPrimary(volume, primary.Peer, primary.Epoch+1)
}

func getOther(pair []string, server string) string { return pair[1-slices.Index(pair, server)] }

// rescanVolume returns once the standby is in sync again.
func (a administrator) rescanVolume(volume string) error {
	servers, err := a.listReplicas(volume, "")
	if err != nil {
		return err
	}
	primary, _, err := failover.TakeSurvey(a.ctx, a.NewClient(), servers).FindPrimary(volume)
	if err == nil {
		err = a.callServer(a.ctx, primary, failover.RescanRoute, volume, nil)
	}
	if err == nil {
		_, err = a.waitForSync(a.ctx, volume)
	}
	return err
}

func (a administrator) compareReplicas(volume string) error {
	ctx, cancel := context.WithTimeout(a.ctx, switchTimeout)
	defer cancel()
	primary, err := a.waitForSync(ctx, volume)
	if err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(a.ctx, math.MaxInt64) // It reads both trees in full.
	defer cancel()
	var report replica.Report
	if err := a.callServer(ctx, primary.Peer, failover.CompareRoute, volume, &report); err != nil {
		return err
	}
	for _, difference := range report.Differences {
		fmt.Println(makePrintable(difference))
	}
	if len(report.Differences) > 0 {
		return fmt.Errorf("the replicas of %s differ; see docs/guide/mirroring.md", volume)
	}
	fmt.Printf("The replicas of %s are identical: %d files and %d bytes.\n", volume, report.FileCount, report.ByteCount)
	if report.BusyCount > 0 {
		fmt.Printf("%d files kept changing, and were not compared.\n", report.BusyCount)
	}
	return nil
}

func (a administrator) forcePrimary(volume, server string, acceptsLoss bool) error {
	servers, err := a.listReplicas(volume, server)
	if err != nil {
		return err
	}
	other, isOpening := getOther(servers, server), false
	survey, err := a.waitForServers(servers, func(survey failover.Survey) error {
		if survey.Errors[other] == nil { // One missing answer does not show that its recovery has ended.
			isOpening = survey.Servers[other].Volumes[volume].IsOpening
		}
		if isOpening {
			return fmt.Errorf("%s is still recovering its replica of %s, which may be in sync; wait for that, or stop that server first", other, volume)
		}
		return nil
	})
	if err != nil {
		return err
	}
	own, others := survey.Servers[server].Volumes[volume], survey.Servers[other].Volumes[volume]
	switch {
	case survey.Errors[server] != nil:
		return survey.Errors[server]
	case others.Role == failover.RolePrimary && (own.Role != failover.RolePrimary || others.Epoch >= own.Epoch):
		return fmt.Errorf("%s serves %s; use `nelfs volume switch`, or stop that server first", other, volume)
	case own.Role == failover.RolePrimary && own.HasLease: // Without one, it may have been deposed.
	case own.Role != failover.RolePrimary && (own.IsInSync || others.IsInSync):
		return fmt.Errorf("%s has an in-sync replica, which takes over by itself once etcd has a majority", volume)
	case !acceptsLoss:
		return fmt.Errorf("the replica on %s may lack acknowledged calls; make sure that %s is not serving, and repeat this with --accept-data-loss", server, other)
	}
	if err := a.callServer(a.ctx, server, failover.ForceRoute, volume, nil); err != nil {
		return err
	}
	return a.waitForPrimary(volume, server, own.Epoch+1)
}

// retireReplica removes the replica on server once the other one is the primary.
func (a administrator) retireReplica(volume, server string) error {
	route := a.GetMap().Volumes[volume]
	if _, successor := route.GetReplacement(); successor == server {
		return a.cancelReplacement(volume, successor)
	}
	servers, err := a.listReplicas(volume, server)
	if err := cmp.Or(err, provision.CheckNoReplacement(volume, route)); err != nil {
		return err
	}
	kept := getOther(servers, server)
	if err := a.switchPrimary(volume, kept); err != nil {
		return err
	}
	// The volume cannot fail over from the next step on, so the map must be able to change.
	if err := a.callAuthority(control.RouteGetMap, nil, nil); err != nil {
		return err
	}
	if err := a.callServer(a.ctx, kept, failover.RetireRoute, volume, nil); err != nil {
		return fmt.Errorf("%s was not removed, because it may take over: %w; repeat this command once %s is the primary and runs this version", server, err, kept)
	}
	if err := a.removeReplicas(volume, server); err != nil {
		return err
	}
	if err := a.waitUntilUnmirrored(volume, kept); err != nil {
		return fmt.Errorf("%s is removed, but %s still depends on etcd: %w; see `nelfs status`", server, volume, err)
	}
	return nil
}

// moveVolume continues where an interrupted move has stopped.
func (a administrator) moveVolume(template provision.Replica, volume, location string) error {
	target, directory, err := provision.ParseLocation(location)
	if err != nil {
		return err
	}
	if servers := a.GetMap().Volumes[volume].Servers; len(servers) < 2 {
		err = a.addStandby(template, volume, location)
	} else if servers[1] != target || a.GetMap().Servers[target].Volumes[volume].ExportDirectory != directory {
		err = fmt.Errorf("volume %q is mirrored; move a replica with `nelfs volume replace-replica`, or continue a move with the second location in `nelfs volume list`", volume)
	}
	if err != nil {
		return err
	}
	time.Sleep(control.PropagationDelay) // Mounts must know the new server.
	// After the switch, the source may be retired, and then never counts as in sync.
	if primary, _, _ := failover.TakeSurvey(a.ctx, a.NewClient(), a.GetMap().Volumes[volume].Servers).FindPrimary(volume); primary != target {
		if _, err := a.waitForSync(a.ctx, volume); err != nil {
			return err
		}
	}
	source := a.GetMap().Volumes[volume].Servers[0]
	if err := a.waitForMounts(volume, source); err != nil {
		return err
	}
	return a.retireReplica(volume, source)
}

// directHostsRoute takes a volume's name, and returns server.Server.ListDirectHosts.
const directHostsRoute = "GET /v1/direct-hosts"

// waitForMounts returns nil once each mount that is connected to source knows the volume's other server.
func (a administrator) waitForMounts(volume, source string) error {
	const timeout, reportInterval = 90 * time.Second, 10 * time.Second // a map arrives within 70 s
	for start, nextReport := time.Now(), time.Duration(0); a.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var hosts []string
		// A source that does not answer serves no mount.
		if err := a.callServer(a.ctx, source, directHostsRoute, volume, &hosts); err != nil || len(hosts) == 0 {
			break
		}
		problem := fmt.Sprintf("the mounts of %d hosts, such as %s, do not know the new server of %s yet", len(hosts), hosts[0], volume)
		if elapsed := time.Since(start); elapsed > timeout {
			return fmt.Errorf("%s, and would lose their locks; run `nelfs doctor` there, and repeat this command", problem)
		} else if elapsed >= nextReport {
			nextReport += reportInterval
			fmt.Println(problem)
		}
	}
	return a.ctx.Err()
}
