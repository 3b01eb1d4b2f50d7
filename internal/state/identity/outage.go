package identity

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
)

// getent gives one answer for an absent user and for an unreachable directory. NSS itself tells
// NOTFOUND from UNAVAIL, and an action in getent's --service shows that difference.

var nsswitchPath = "/etc/nsswitch.conf" // tests replace it

var (
	// localModules are the NSS modules that need no other host.
	localModules = []string{"altfiles", "cache", "compat", "db", "extrausers", "files", "mymachines", "systemd", "usrfiles"}
	// commonDirectoryModules count whatever nsswitchPath lists, since getent can be a wrapper that sees another file.
	commonDirectoryModules = []string{"ldap", "sss"}

	// probeUIDs are root and nobody, which /etc/passwd lists. A module may answer for a low uid without its directory.
	probeUIDs = []string{"0", "65534"}

	passwdLinePattern = regexp.MustCompile(`(?m)^\s*(passwd|passwd_compat)[ \t]*:([^#\n]*)`)
	actionPattern     = regexp.MustCompile(`\[[^\]]*\]`)
)

// listDirectoryModules returns the modules of the passwd database that are not local.
func listDirectoryModules() ([]string, error) {
	text, err := os.ReadFile(nsswitchPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	modulesByDatabase := map[string][]string{}
	for _, match := range passwdLinePattern.FindAllStringSubmatch(string(text), -1) {
		modulesByDatabase[match[1]] = strings.Fields(actionPattern.ReplaceAllString(match[2], " "))
	}
	modules := modulesByDatabase["passwd"]
	if slices.Contains(modules, "compat") {
		modules = append(modules, modulesByDatabase["passwd_compat"]...)
	}
	return slices.DeleteFunc(modules, func(module string) bool { return slices.Contains(localModules, module) }), nil
}

// checkDirectoryAvailable returns an error if NSS has directory modules, and none of them answers.
// One is enough, since installing a module's package lists it in nsswitchPath.
func (n NameService) checkDirectoryAvailable(ctx context.Context) error {
	if len(n) > 0 { // A configured command reports an outage by itself.
		return nil
	}
	listed, err := listDirectoryModules()
	if err != nil || len(listed) == 0 {
		return err
	}
	for _, uid := range probeUIDs {
		if err := n.probeModules(ctx, listed, uid); err != nil {
			return err
		}
	}
	return nil
}

// probeModules returns an error if /etc/passwd lists uid, and no directory module answers for it.
func (n NameService) probeModules(ctx context.Context, listed []string, uid string) error {
	modules := slices.Concat(listed, commonDirectoryModules)
	findUser := func(services string) error {
		_, err := NameService(append(n.getCommand(), "--service="+services)).getEntry(ctx, "passwd", uid)
		return err
	}
	// The lookup reaches the files only if every module is unavailable.
	if err := findUser(strings.Join(append(modules, "files"), " [NOTFOUND=return] ")); errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if err := findUser(strings.Join(modules, " ")); !errors.Is(err, ErrNotFound) { // The directory may list uid too.
		return err
	}
	return fmt.Errorf("the NSS modules %q are unavailable (if they are unused, remove them from passwd in %s)", listed, nsswitchPath)
}

// checkLatestUser looks up the latest user that was found. An offline SSSD answers NOTFOUND
// for a user that it has not cached, but fails to renew one that it has.
func (s *directorySource) checkLatestUser(ctx context.Context) error {
	s.mutex.RLock()
	uid := s.lastAnsweredUID
	s.mutex.RUnlock()
	if uid == 0 {
		return nil
	}
	if _, err := s.fetchAccount(ctx, uid); !errors.Is(err, ErrNotFound) { // that user may have been removed
		return err
	}
	return nil
}
