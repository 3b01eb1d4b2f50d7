package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/ops/admin"
)

// addSelectionFlags adds the flags that narrow a command to some of a host's sessions.
func addSelectionFlags(command *cobra.Command) (getSelection func(hosts []string) admin.Selection) {
	var selection admin.Selection
	command.Flags().StringVar(&selection.Volume, "volume", "", "only the sessions with this `volume`")
	command.Flags().StringVar(&selection.Mountpoint, "mountpoint", "", "only the sessions of the mount at this `path`")
	return func(hosts []string) admin.Selection {
		selection.Host = cmp.Or(hosts...)
		return selection
	}
}

func init() {
	command := &cobra.Command{
		Use:   "clients [HOST]",
		Short: "List the mounts that have sessions",
		Long: `List the mounts that have sessions. CONNECTED counts their volumes. SILENT is the longest
time since a server heard from one; an idle mount reports six times in each lease.`,
		Args: cobra.MaximumNArgs(1),
	}
	getSelection := addSelectionFlags(command)
	addClusterQuery(command, func(ctx context.Context, cluster *admin.Cluster, hosts []string, printJSON bool) error {
		states, err := cluster.ListClients(ctx, getSelection(hosts))
		switch {
		case states == nil:
		case printJSON:
			writeJSONLine(states)
		default:
			writeTable("HOST\tMOUNTPOINT\tCONNECTED\tSILENT\tHOLDS\tLOCKS", states, func(state admin.ClientState) []any {
				return []any{state.Host, state.Mountpoint, fmt.Sprintf("%d/%d", state.ConnectedCount, state.SessionCount), state.Silence, state.HoldCount, state.LockCount}
			})
		}
		return err
	})
}

func init() {
	command := &cobra.Command{
		Use:   "evict HOST",
		Short: "End a dead client's sessions, which frees its locks and unlinked files",
		Long: `End a dead client's sessions now, as their lease would, which frees its locks and unlinked files.

Each server first probes the client, and refuses if it answers. If the client returns, it gets new
sessions, and each descriptor that had a lock gives EIO. To keep a host out, use "nelfs host revoke".`,
		Args: cobra.ExactArgs(1),
	}
	getSelection := addSelectionFlags(command)
	isForced := command.Flags().Bool("force", false, "evict a client that answers too")
	addClusterQuery(command, func(ctx context.Context, cluster *admin.Cluster, hosts []string, printJSON bool) error {
		results, err := cluster.Evict(ctx, getSelection(hosts), *isForced)
		if len(results) == 0 {
			return cmp.Or(err, fmt.Errorf("host %q has no such session; `nelfs clients` lists them", hosts[0]))
		}
		if printJSON {
			writeJSONLine(results)
		} else {
			writeTable("HOST\tMOUNTPOINT\tVOLUME\tLOCKS\tRESULT", results, func(result admin.Eviction) []any {
				return []any{result.Host, result.Mountpoint, result.Volume, result.LockCount, cmp.Or(result.Error, "evicted")}
			})
		}
		for _, result := range results {
			if result.Error != "" {
				return errors.Join(fmt.Errorf("a session remains: %s", result.Error), err)
			}
		}
		return err
	})
}
