package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mount/daemon"
)

const (
	backgroundFlag = "background"
	// mountFailure is the exit status that mount(8) and umount(8) document.
	mountFailure = 32
)

// mount(8) and umount(8) run this program under the names of these two commands,
// with the flags in their manuals' sections on external helpers.
func init() {
	for _, command := range []*cobra.Command{newMountHelper(), newUnmountHelper()} {
		run := command.RunE
		command.Hidden, command.RunE = true, func(command *cobra.Command, arguments []string) error {
			if err := run(command, arguments); err != nil {
				fmt.Fprintf(os.Stderr, "%s: %s\n", command.Name(), err)
				os.Exit(mountFailure)
			}
			return nil
		}
		command.Flags().BoolP("verbose", "v", false, "ignored")
		command.Flags().StringP("type", "t", "", "ignored")
		command.Flags().BoolP("no-mtab", "n", false, "ignored")
		command.Flags().FuncP("namespace", "N", "refused", func(string) error {
			return errors.New("the mount process must run in its mount's namespace; use nsenter")
		})
		rootCommand.AddCommand(command)
		if filepath.Base(os.Args[0]) == command.Name() {
			rootCommand.SetArgs(append([]string{command.Name()}, os.Args[1:]...))
		}
	}
}

func newMountHelper() *cobra.Command {
	command := &cobra.Command{Use: "mount.nelfs nelfs:/PATH MOUNTPOINT", Short: "Mount in the background, for mount(8)", Args: cobra.ExactArgs(2)}
	command.Long = `Mount a directory of a cluster's namespace, and serve it from a background process. mount(8) runs this for the type nelfs.
It does not wait for servers. The exit status is 32 if the mount fails.

Options, besides the generic ones of mount(8):

    hard                            calls wait for as long as a server is away
    soft                            calls fail after 25 s of outage; the default, unless the mount file has hard = true
    ro, noexec, sync, nosymfollow   as on a local disk; every mount is nosuid and nodev
    config=FILE                     the mount file; /etc/nelfs/mount.toml by default
    log=FILE                        the log; the journal by default, or else /var/log/nelfs-mount.log

Lines of /etc/fstab for every volume, and for a part of one:

    nelfs:/                 /mnt/nelfs   nelfs  _netdev     0 0
    nelfs:/projects/assets  /mnt/assets  nelfs  ro,_netdev  0 0`
	list := command.Flags().StringP("options", "o", "", "comma-separated `OPTIONS`")
	isSloppy := command.Flags().BoolP("sloppy", "s", false, "ignore unknown options")
	isFake := command.Flags().BoolP("fake", "f", false, "only check the options")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		options, err := daemon.ParseMountOptions(*list, *isSloppy)
		if err != nil || *isFake {
			return err
		} else if options.IsRemount {
			return daemon.Remount(arguments[1], options)
		}
		configPath, configErr := filepath.Abs(cmp.Or(options.ConfigFile, config.GetDefaultPath("mount.toml")))
		mountpoint, err := filepath.Abs(arguments[1])
		if err := errors.Join(configErr, err); err != nil {
			return err
		}
		return daemon.StartInBackground(options.LogFile, "mount", "--"+backgroundFlag, "--config", configPath, "--source", arguments[0], "-o", *list, mountpoint)
	}
	return command
}

func newUnmountHelper() *cobra.Command {
	command := &cobra.Command{Use: "umount.nelfs MOUNTPOINT", Short: "Unmount a mountpoint with its volumes, for umount(8)", Args: cobra.ExactArgs(1)}
	command.Long = `Unmount a mountpoint of mount.nelfs together with the volumes below it, which ends its process and sessions. umount(8) runs this.
If a volume is in use, nothing is unmounted and the exit status is 32.`
	isLazy := command.Flags().BoolP("lazy", "l", false, "detach now, and end when no program uses the mount")
	isForced := command.Flags().BoolP("force", "f", false, "fail the calls in progress")
	command.Flags().BoolP("read-only", "r", false, "ignored")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		flags := 0
		if *isLazy {
			flags |= unix.MNT_DETACH
		}
		if *isForced {
			flags |= unix.MNT_FORCE | unix.MNT_DETACH
		}
		return daemon.Unmount(arguments[0], flags)
	}
	return command
}
