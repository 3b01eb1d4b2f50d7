package identity

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
)

// invalidateNSCD empties the caches of nscd, through which glibc would otherwise
// give a membership for an hour after its removal.
func (n NameService) invalidateNSCD(ctx context.Context) error {
	if len(n) > 0 { // A configured command deals with its own caches.
		return nil
	}
	for _, database := range []string{"passwd", "group"} {
		output, err := exec.CommandContext(ctx, "nscd", "--invalidate="+database).CombinedOutput()
		exit, hasExited := errors.AsType[*exec.ExitError](err)
		switch {
		case errors.Is(err, exec.ErrNotFound), hasExited && exit.ExitCode() == 1 && len(output) == 0:
			return nil // nscd is not installed, or not running
		case err != nil:
			return fmt.Errorf("invalidate nscd's %s cache: %w: %.200q", database, err, output)
		}
	}
	return nil
}
