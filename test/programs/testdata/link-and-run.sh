# A binary or library that was linked through one mount runs at once through the
# other. Every version has the same size. gold writes through a shared mapping.
directories=("$A" "$B")
version=10
for linker in bfd bfd gold gold bfd gold gold bfd; do
	version=$((version + 1))
	writer=${directories[version % 2]} reader=${directories[1 - version % 2]}
	echo "int get_version(void) { return $version; }" |
		gcc -fuse-ld=$linker -shared -fPIC -o "$writer/libversion.so" -x c -
	printf '#include <stdio.h>\nint get_version(void);\nint main(void) { printf("%d %%d\\n", get_version()); }\n' $version |
		gcc -fuse-ld=$linker -o "$writer/program" -x c - -L"$writer" -lversion '-Wl,-rpath,$ORIGIN'
	assert_equal "$version $version" "$("$reader/program")"
	sha256sum "$reader/program"

	# cp keeps the inode, whose old pages both kernels have cached.
	cp "$writer/program" "$writer/copy"
	assert_equal "$version $version" "$("$reader/copy")"
	assert_equal "$version $version" "$("$writer/copy")"
done
