package identity

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// SSSD answers from its cache for 90 minutes, and without a limit while the
// directory is unreachable. So a lookup first expires the user's cached entry,
// and counts only if SSSD has renewed that entry afterwards. See journal/revocation.md.

const sssdRemedy = "SSSD's users need sss_cache and sssctl, from the package sssd-tools"

// renewedPattern matches the output of `sssctl user-show` unless a time is "Expired".
var renewedPattern = regexp.MustCompile(`(?s)Cache entry expiration time: \d.*Initgroups expiration time: \d`)

// findSSSDName returns the name that SSSD has for uid, or "" if the user is not SSSD's.
func (n NameService) findSSSDName(ctx context.Context, uid uint32) (string, error) {
	if len(n) > 0 { // A configured command deals with its own caches.
		return "", nil
	}
	fields, err := NameService(slices.Concat(n.getCommand(), []string{"--service=sss"})).getFields(ctx, "passwd", fmt.Sprint(uid))
	if errors.Is(err, ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return fields[0], nil
}

// fetchCurrentAccount is fetchAccount without the effect of SSSD's cache.
func (n NameService) fetchCurrentAccount(ctx context.Context, uid uint32) (*account, error) {
	name, err := n.findSSSDName(ctx, uid)
	if err != nil {
		return nil, err
	} else if name == "" {
		return n.fetchAccount(ctx, uid)
	}
	const maxAttemptCount = 3 // A concurrent lookup can expire the entry again.
	for range maxAttemptCount {
		if _, err := runLookupCommand(ctx, "sss_cache", "--user="+name); err != nil {
			return nil, fmt.Errorf("%w; %s", err, sssdRemedy)
		}
		found, err := n.fetchAccount(ctx, uid)
		if err != nil {
			return nil, err
		}
		state, err := runLookupCommand(ctx, "sssctl", "user-show", "--", name)
		if err != nil {
			return nil, fmt.Errorf("%w; %s", err, sssdRemedy)
		} else if renewedPattern.MatchString(state) {
			return found, nil
		}
	}
	return nil, fmt.Errorf("SSSD did not renew its cached entry of %q, so it cannot reach the directory", name)
}
