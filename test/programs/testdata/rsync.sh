# rsync -aHAX into one mount, between the mounts and out of the other.
write_tree "$SCRATCH/tree"
rsync -aHAX -i "$SCRATCH/tree/" first | sort
assert_same_tree "$SCRATCH/tree" "$B/first"
assert_equal '' "$(rsync -aHAX -i --checksum "$SCRATCH/tree/" "$B/first")"
rsync -aHAX --sparse first/ "$B/second"
assert_same_tree "$SCRATCH/tree" second

sed -i 's/^100000$/changed/' "$SCRATCH/tree/a/b/c/d/large"
rm "$SCRATCH/tree/a/b/file9"
setfattr -n user.origin -v changed "$SCRATCH/tree/a/b/file5"
touch -d 2021-01-01 "$SCRATCH"/tree/a/b{,/c/d,/c/d/large}
rsync -aHAX -i --delete --no-whole-file "$SCRATCH/tree/" "$B/first" | sort
rsync -aHAX first/ "$SCRATCH/copy"
assert_same_tree "$SCRATCH/tree" "$SCRATCH/copy"
