package failover

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"nelmark.example/nelfs/internal/cluster/config"
)

// identityName is the file in a state directory that names its volume, as NAME@ID.
// A path proves nothing: another volume's disk may be mounted there. So nothing
// reads or changes a replica before checkIdentity has passed. State without the
// file, which the first release wrote, belongs to the next volume that opens it.
const identityName = "volume"

func (d Disk) getIdentityPath() string { return filepath.Join(d.Options.StateDirectory, identityName) }

func (d Disk) formatIdentity() string { return fmt.Sprintf("%s@%d\n", d.Name, d.ID) }

// checkIdentity returns an error if the state directory is another volume's. An ID of zero matches any.
func (d Disk) checkIdentity() error {
	text, err := os.ReadFile(d.getIdentityPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	name, id, _ := strings.Cut(strings.TrimSpace(string(text)), "@")
	owner := fmt.Sprintf("volume %q, not to %q", name, d.Name)
	if name == d.Name {
		if d.ID == 0 || id == "0" || id == strconv.FormatUint(d.ID, 10) {
			return nil
		}
		owner = fmt.Sprintf("another volume %q, with ID %s and not %d", name, id, d.ID)
	}
	return fmt.Errorf("state directory %q belongs to %s; mount the right disk or, to serve this tree as that volume, delete %q",
		d.Options.StateDirectory, owner, d.getIdentityPath())
}

// WriteIdentity durably assigns the state directory to the volume. It needs no free space if that is so already.
func (d Disk) WriteIdentity() error {
	if current, _ := os.ReadFile(d.getIdentityPath()); string(current) == d.formatIdentity() {
		return nil
	}
	return config.ReplaceFile(d.getIdentityPath(), []byte(d.formatIdentity()), 0o600)
}

// openChecked runs open on the volume's own state directory only, and then records whose that is.
func openChecked[T any](d Disk, open func() (T, error)) (opened T, err error) {
	if err := d.checkIdentity(); err != nil {
		return opened, err
	}
	if opened, err = open(); err != nil {
		return opened, err
	}
	if err := d.WriteIdentity(); err != nil && d.Options.Logger != nil { // A full disk must still be served.
		d.Options.Logger.Warn("cannot record which volume this disk belongs to", "error", err, "remedy", "free space, and restart the server")
	}
	return opened, nil
}
