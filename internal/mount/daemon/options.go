package daemon

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// MountOptions are the options of mount(8).
type MountOptions struct {
	Flags                      uintptr // MS_ flags
	ConfigFile, LogFile        string
	IsRemount, IsNetworkDevice bool
	OutageMode                 OutageMode
}

// OutageMode is the option "hard" or "soft". If it is empty, the configuration file decides.
type OutageMode string

const (
	hardMode OutageMode = "hard"
	softMode OutageMode = "soft"
)

// flagOptions are the options that set a flag, and those that clear it.
var flagOptions = []struct {
	set, clear string
	flag       uintptr
}{
	{"ro", "rw", unix.MS_RDONLY},
	{"noexec", "exec", unix.MS_NOEXEC},
	{"sync", "async", unix.MS_SYNCHRONOUS},
	{"nosymfollow", "symfollow", unix.MS_NOSYMFOLLOW},
}

// ignoredOptions are for mount(8) or systemd, hold anyway, or are the server's decision.
var ignoredOptions = strings.Fields(`defaults auto noauto nofail comment helper user nouser users owner noowner group nogroup
	nosuid nodev dirsync silent loud atime noatime diratime nodiratime relatime norelatime strictatime nostrictatime lazytime nolazytime`)

// ParseMountOptions reads a comma-separated list. isSloppy ignores unknown options.
func ParseMountOptions(list string, isSloppy bool) (options MountOptions, _ error) {
	for option := range strings.SplitSeq(list, ",") {
		name, value, _ := strings.Cut(option, "=")
		switch {
		case options.applyFlag(option), option == "", slices.Contains(ignoredOptions, name), strings.HasPrefix(strings.ToLower(name), "x-"):
		case name == "config" && value != "":
			options.ConfigFile = value
		case name == "log" && value != "":
			options.LogFile = value
		case option == "remount":
			options.IsRemount = true
		case option == string(hardMode), option == string(softMode):
			options.OutageMode = OutageMode(option)
		case option == "_netdev":
			options.IsNetworkDevice = true
		case isSloppy:
		case option == "suid", option == "dev":
			return options, fmt.Errorf("option %q: a nelfs mount is always nosuid and nodev, so that a server grants no privilege here; remove the option", option)
		default:
			return options, fmt.Errorf("unknown option %q; use hard, soft, ro, noexec, sync, nosymfollow, config=FILE, log=FILE or a generic option of mount(8)", option)
		}
	}
	return options, nil
}

func (o *MountOptions) applyFlag(option string) (isFlag bool) {
	for _, known := range flagOptions {
		switch option {
		case known.set:
			o.Flags |= known.flag
			return true
		case known.clear:
			o.Flags &^= known.flag
			return true
		}
	}
	return false
}
