# cp finds holes with st_blocks and SEEK_DATA, and copies with copy_file_range.
truncate -s 8M sparse
for megabyte in 0 3 7; do
	seq 20000 | dd of=sparse bs=1M seek=$megabyte conv=notrunc iflag=fullblock status=none
done
cp --sparse=auto "$B/sparse" "$B/auto"
cp --sparse=always "$B/sparse" always
cp --sparse=always "$B/sparse" "$SCRATCH/exported"
cp --sparse=auto "$SCRATCH/exported" imported
for copy in sparse auto always imported "$SCRATCH/exported"; do
	assert_equal "$(sha256sum <"$B/sparse")" "$(sha256sum <"$copy")"
	(($(stat -c %b "$copy") < 2048))
done

dd if="$B/sparse" of=dense bs=1M count=4 status=none
(($(stat -c %b "$B/dense") >= 8192))
fallocate --dig-holes "$B/dense"
(($(stat -c %b dense) < 2048))
assert_equal "$(head -c 4M sparse | sha256sum)" "$(sha256sum <dense)"
sha256sum sparse dense
