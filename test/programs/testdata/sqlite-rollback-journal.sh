# The rollback journal relies on POSIX locks and on reads that are never stale.
source "${0%/*}/sqlite.bash"
run_transfers DELETE
