package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

func init() {
	addClusterQuery(&cobra.Command{
		Use:   "holders PATH",
		Short: "Show which mounts use a file, and its locks",
		Long: `Show which mounts use a file, and its locks. PATH is on a mount of this host, or in the
cluster's namespace, and has no symlinks.

A "reference" is an open descriptor, or a lookup in the last few seconds. "write" and "execute" are
opens that exclude each other, and "pages" is a mapping. Directories have no holders.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, cluster *admin.Cluster, arguments []string, printJSON bool) error {
		path, err := findNamespacePath(arguments[0])
		if err != nil {
			return err
		}
		users, err := cluster.FindHolders(ctx, path)
		if err != nil {
			return err
		}
		if printJSON {
			writeJSONLine(users)
			return nil
		}
		writeTable("HOST\tMOUNTPOINT\tCONNECTED\tUSES", users.Holders, func(holder admin.Holder) []any {
			return []any{holder.Host, holder.Mountpoint, holder.IsConnected, strings.Join(holder.Uses, ", ")}
		})
		if !users.IsComplete {
			fmt.Println("Some mounts have not reported their files since the server started; `nelfs clients` shows which are not connected.")
		}
		if len(users.Locks) > 0 {
			fmt.Println()
			writeLocks(users.LockList)
		}
		return nil
	})

	command := &cobra.Command{Use: "locks [HOST]", Short: "List the file locks, and the requests that wait for them", Args: cobra.MaximumNArgs(1)}
	getSelection := addSelectionFlags(command)
	addClusterQuery(command, func(ctx context.Context, cluster *admin.Cluster, hosts []string, printJSON bool) error {
		list, err := cluster.ListLocks(ctx, getSelection(hosts))
		switch {
		case list.Locks == nil:
		case printJSON:
			writeJSONLine(list)
		default:
			writeLocks(list)
		}
		return err
	})
}

// findNamespacePath translates a path on a mount of this host, and returns any
// other as it is. It makes no call on the mount, which may be hung.
func findNamespacePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	table, err := mounttable.Read()
	for directory := path; ; directory = filepath.Dir(directory) {
		mount, exists := table.FindTop(directory)
		if source, isNelfs := strings.CutPrefix(mount.Source, fusefs.SourcePrefix); isNelfs {
			return filepath.Join(source, strings.TrimPrefix(path, directory)), nil
		} else if exists || directory == "/" {
			return path, err
		}
	}
}

func writeLocks(list admin.LockList) {
	writeTable("HOST\tPID\tSTATE\tFAMILY\tTYPE\tRANGE\tPATH", list.Locks, func(lock admin.Lock) []any {
		return []any{lock.Host, lock.PID, map[bool]string{false: "held", true: "waiting"}[lock.IsWaiting], lock.Family, lock.Type, lock.Range, lock.Path}
	})
	if list.OmittedCount > 0 {
		fmt.Printf("%d more are omitted; name a host, or use `nelfs holders PATH`.\n", list.OmittedCount)
	}
}
