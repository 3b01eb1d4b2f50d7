# Ninja compares nanosecond mtimes with its logs, which both mounts append to.
write_c_project 24
{
	printf 'rule compile\n  command = gcc -Iinclude -MMD -MF $out.d -c -o $out $in\n  depfile = $out.d\n  deps = gcc\n'
	printf 'rule link\n  command = gcc -o $out $in\n'
	for source in src/*.c; do echo "build build/$source.o: compile $source"; done
	echo "build program: link" $(printf 'build/%s.o ' src/*.c)
} >build.ninja
export NINJA_STATUS=
ninja -j8 | sort
assert_equal 600 "$("$B/program")"
assert_equal 'ninja: no work to do.' "$(cd "$B" && ninja)"

echo '#define FACTOR 3' >include/project/factor.h
ninja -C "$B" -j8 | sort
assert_equal 900 "$(./program)"
ninja -t recompact
assert_equal 'ninja: no work to do.' "$(ninja)"
sha256sum program build/src/*
ninja -C "$B" -t clean
ls -R build
