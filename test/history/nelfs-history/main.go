// Command nelfs-history records system calls on a volume's mounts, on one or
// several machines, and checks the merged records against a file system model.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/history"
)

func main() {
	root := &cobra.Command{Use: "nelfs-history", Short: "Record and check histories of file system calls", SilenceUsage: true}
	root.AddCommand(
		newWorkerCommand("record", "Make random calls until SIGTERM or SIGINT", runWorkload),
		newWorkerCommand("audit", "Read every file that the workload left", runAudit),
		newCheckCommand(),
		newAccountsCommand(),
	)
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func runAudit(worker *history.Worker, usesSharedFiles bool) error {
	if usesSharedFiles {
		return worker.RunSharedFileAudit()
	}
	return worker.RunAudit()
}

func runWorkload(worker *history.Worker, usesSharedFiles bool) error {
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM, unix.SIGINT)
	defer stop()
	if usesSharedFiles {
		return worker.RunSharedFileWorkload(ctx)
	}
	return worker.RunWorkload(ctx)
}

func newWorkerCommand(name, summary string, run func(worker *history.Worker, usesSharedFiles bool) error) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " DIRECTORY RECORD_FILE",
		Short: summary,
		Long:  summary + ". The base name of RECORD_FILE identifies the worker and must be unique.",
		Args:  cobra.ExactArgs(2),
	}
	group := command.Flags().String("group", "group", "workers of one group, about four, use the same files")
	seed := command.Flags().Uint64("seed", rand.Uint64(), "seed of the random calls")
	usesSharedFiles := command.Flags().Bool("shared-files", false, "select the workload of seeks, locks, mappings, copies and programs")
	useWallClock := command.Flags().Bool("wall-clock", false, "record wall-clock times, for workers on several machines")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		file, err := os.Create(arguments[1])
		if err != nil {
			return err
		}
		output := bufio.NewWriter(file)
		options := history.Options{
			Name: filepath.Base(arguments[1]), Directory: arguments[0], Group: *group, Seed: *seed,
			Clock: unix.CLOCK_MONOTONIC, Output: output,
		}
		if *useWallClock {
			options.Clock = unix.CLOCK_REALTIME
		}
		return errors.Join(run(history.NewWorker(options), *usesSharedFiles), output.Flush(), file.Close())
	}
	return command
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check RECORD_FILE...",
		Short: "Check the records of all workers and print a JSON report; exit with 1 on a violation",
		Args:  cobra.MinimumNArgs(1),
	}
	clockError := command.Flags().Duration("clock-error", 0, "largest difference between the clocks of two workers")
	hasSilentClients := command.Flags().Bool("silent-clients", false, "accept the errors that protect what a paused or dead client may be using")
	silencesJSON := command.Flags().String("silences", "[]", "for --silent-clients: a JSON list of {WorkerSuffix, Start, End}, the times in which a mount's sizes may be old")
	hasOldKernel := command.Flags().Bool("old-kernel", false, "check ENOMEM as a denial or timeout, for a kernel that invalidates a dentry after those")
	hasStableTimes := command.Flags().Bool("stable-times", false, "also check ctimes, for a history without a recovery or failover")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		var silences []history.Silence
		if err := json.Unmarshal([]byte(*silencesJSON), &silences); err != nil {
			return fmt.Errorf("--silences: %w", err)
		}
		return checkFiles(paths, *clockError, silences, *hasSilentClients, *hasOldKernel, *hasStableTimes)
	}
	return command
}

func checkFiles(paths []string, clockError time.Duration, silences []history.Silence, hasSilentClients, hasOldKernel, hasStableTimes bool) error {
	var records []*history.Record
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		fileRecords, err := history.ReadRecords(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		records = append(records, fileRecords...)
	}
	if !hasStableTimes {
		history.RemoveChangeTimes(records)
	}
	if hasOldKernel {
		records = history.ResolveKeptDentryErrors(records)
	}
	if hasSilentClients {
		records = history.RemoveOldSizeResults(history.RemoveRefusals(records), silences)
	}
	report := history.Check(records, clockError)
	for _, violation := range report.Violations {
		fmt.Fprintln(os.Stderr, violation)
	}
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil || len(report.Violations) == 0 {
		return err
	}
	return fmt.Errorf("%d of %d partitions violate the model", len(report.Violations), report.Partitions)
}

func newAccountsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "accounts PASSWD_FILE GROUP_FILE",
		Short: "Write the user database that a server needs for the workload's users",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, paths []string) error {
			return history.WriteAccounts(paths[0], paths[1])
		},
	}
}
