# An archive that is extracted through one mount and packed again through the
# other is the same archive.
pack() { tar -C "$1" --format=posix --pax-option=delete=atime,delete=ctime --sort=name --numeric-owner --acls --xattrs -cf "$2" .; }
write_tree "$SCRATCH/tree"
pack "$SCRATCH/tree" original.tar
mkdir tree
tar -C tree --acls --xattrs -xpf "$B/original.tar"
assert_same_tree "$SCRATCH/tree" "$B/tree"
pack "$B/tree" "$B/repacked.tar"
cmp original.tar repacked.tar
tar -C "$B/tree" --compare -f original.tar
sha256sum repacked.tar
rm -r "$B/tree"
ls -A
