# One work tree, used alternately through both mounts.
git init -q -b main "$SCRATCH/origin"
(cd "$SCRATCH/origin" && write_c_project 40 && ln -s src/main.c link && git add . && git commit -q -m first)
git clone -q --no-local "$SCRATCH/origin" work
assert_equal '' "$(git -C "$B/work" status --porcelain)"

# The index holds inode numbers and timestamps: both mounts must report the same.
git -C work update-index --refresh
git -C "$B/work" diff-files --exit-code

cd work
echo '#define FACTOR 3' >include/project/factor.h
chmod +x src/term1.c
git mv src/term2.c src/renamed.c
rm src/term3.c
echo new >untracked
git -C "$B/work" status
git -C "$B/work" add -A
git -C "$B/work" commit -m second
git status

git checkout -b topic HEAD~
echo topic >"$B/work/topic"
git add topic
git commit -m third
git -C "$B/work" rebase -q main
git gc -q --prune=now
git -C "$B/work" fsck --strict
git clone -q "$B/work" "$B/hardlinked"
git -C "$A/hardlinked" log --stat
git -C "$A/hardlinked" status
