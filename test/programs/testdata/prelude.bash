# Bash reads this file before each script.
unset BASH_ENV
set -Eeuo pipefail
shopt -s inherit_errexit
trap 'echo "${BASH_SOURCE[0]##*/}:$LINENO: exit status $?: $BASH_COMMAND" >&2' ERR
umask 022
cd "$A"

export GIT_CONFIG_NOSYSTEM=1
# git remarks on a status that took 2 s, which is no difference in results.
export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=advice.statusAheadBehindWarning GIT_CONFIG_VALUE_0=false
export GIT_{AUTHOR,COMMITTER}_NAME=Tester GIT_{AUTHOR,COMMITTER}_EMAIL=tester@nelmark.example
export GIT_{AUTHOR,COMMITTER}_DATE='2020-01-01T00:00:00Z'

# assert_equal EXPECTED ACTUAL
assert_equal() {
	[[ $1 == "$2" ]] || { echo "expected '$1', got '$2'" >&2 && return 1; }
}

# run_workers COUNT FUNCTION calls FUNCTION INDEX concurrently. Even workers
# start in $A, odd ones in $B. It fails if any worker fails.
run_workers() {
	local index pid pids=() directories=("$A" "$B")
	for ((index = 0; index < $1; index++)); do
		(
			cd "${directories[index % 2]}"
			"$2" "$index"
		) &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid"; done
}

# write_c_project COUNT writes a program that prints FACTOR * (1 + ... + COUNT).
write_c_project() {
	local index
	mkdir -p src include/project
	echo '#define FACTOR 2' >include/project/factor.h
	for index in $(seq "$1"); do
		printf '#include <project/factor.h>\nextern int total;\n__attribute__((constructor)) static void add(void) { total += %d * FACTOR; }\n' "$index" >"src/term$index.c"
	done
	printf '#include <stdio.h>\nint total;\nint main(void) { printf("%%d\\n", total); }\n' >src/main.c
}

# write_tree DIRECTORY writes every kind of file and attribute that archivers keep.
write_tree() (
	mkdir -p "$1"/{a/b/c/d,empty,shared,sticky}
	cd "$1"
	for index in $(seq 30); do seq $((index * index * 10)) >"a/b/file$index"; done
	seq 200000 >a/b/c/d/large
	touch zero 'with space' $'with\nnewline' $'\xff\xfe' -- -dash "$(printf 'n%.0s' {1..255})"
	ln a/b/file1 hardlink
	ln -s a/b/file2 relative
	ln -s /nonexistent/target dangling
	mkfifo fifo
	truncate -s 1M sparse
	echo end >>sparse
	chown 1234:5678 a/b/file3 shared
	chown -h 1234:5678 relative
	chmod 4755 a/b/file3
	chmod 0 a/b/file4
	chmod 2775 shared
	chmod 1777 sticky
	setfattr -n user.origin -v test a/b/file5 a
	setfacl -m u:1234:rw,g:5678:r a/b/file6
	setfacl -d -m g:5678:rwx shared
	find . -exec touch -h -d '2020-02-03 04:05:06.123456789' {} +
)

# describe_tree DIRECTORY prints each name, attribute and checksum.
describe_tree() (
	cd "$1"
	find . -type d -printf '%p %M %U:%G %T@\n' -o -printf '%p %M %U:%G %T@ %n %s %l\n' | sort
	find . -type f -print0 | sort -z | xargs -0 sha256sum
	find . ! -type l -print0 | sort -z | xargs -0 getfattr -d -m '^(user|system)\.' -e hex
)

# assert_same_tree EXPECTED ACTUAL
assert_same_tree() {
	describe_tree "$1" >"$SCRATCH/expected"
	describe_tree "$2" >"$SCRATCH/actual"
	diff -a "$SCRATCH/expected" "$SCRATCH/actual"
}
