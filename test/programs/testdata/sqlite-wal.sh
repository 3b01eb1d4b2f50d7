# The write-ahead log also relies on a shared mapping that all connections store to.
source "${0%/*}/sqlite.bash"
run_transfers WAL
