# Four clones push to one branch of one repository through both mounts. A push
# that loses the race for the ref is repeated, and no commit may get lost.
git init -q --bare -b main central.git
git init -q -b main "$SCRATCH/seed"
git -C "$SCRATCH/seed" commit -q --allow-empty -m root
git -C "$SCRATCH/seed" push -q "$A/central.git" main

push_commits() {
	git clone -q --no-local "$PWD/central.git" "$SCRATCH/clone$1"
	cd "$SCRATCH/clone$1"
	for index in 1 2 3 4; do
		echo "$1 $index" >"file-$1-$index"
		git add .
		git commit -q -m "worker $1 commit $index"
		until git push -q origin main 2>"../error$1"; do
			grep -Eq 'fetch first|non-fast-forward|cannot lock ref' "../error$1" || { cat "../error$1" && false; }
			git pull -q --rebase
		done
	done
}
run_workers 4 push_commits

cd "$B/central.git"
git fsck --strict --no-dangling
assert_equal 17 "$(git rev-list --count main)"
git log --format=%s main | sort
git rev-parse 'main^{tree}'
assert_equal '' "$(find . -name '*.lock' -o -name 'tmp_*')"
