# Both mounts fill one cache concurrently, and then hit in it.
write_c_project 12
export CCACHE_SLOPPINESS=include_file_mtime,include_file_ctime CCACHE_TEMPDIR=$SCRATCH
compile_all() {
	mkdir -p "build$1"
	for source in src/*.c; do
		CCACHE_DIR=$PWD/cache ccache gcc -Iinclude -c -o "build$1/${source#src/}.o" "$source"
	done
}
get_counter() { CCACHE_DIR=$B/cache ccache --print-stats | awk -v pattern="$1" '$1 ~ pattern { sum += $2 } END { print sum }'; }

run_workers 4 compile_all
# The counters are files that ccache updates under a lock.
assert_equal 52 "$(get_counter '^(cache_miss|direct_cache_hit|preprocessed_cache_hit)$')"
CCACHE_DIR=$A/cache ccache --zero-stats
rm -r build?
run_workers 2 compile_all
assert_equal 26 "$(get_counter '^(direct|preprocessed)_cache_hit$')"
diff -r build0 build1
gcc -o program build1/*.o
assert_equal 156 "$("$B/program")"
sha256sum build0/*
