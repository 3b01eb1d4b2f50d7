package history

import "fmt"

// RollbackRemedy ends the error for a disk that lacks calls.
const RollbackRemedy = "mount the right disk or, to serve this one and accept the loss, run `nelfs volume accept-rollback`"

// RollbackError reports a disk that has gone back in time.
type RollbackError struct{ Evidence string }

func (e RollbackError) Error() string {
	return fmt.Sprintf("the disk was rolled back: %s; %s", e.Evidence, RollbackRemedy)
}
