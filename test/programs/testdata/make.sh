# A parallel build, continued incrementally through the other mount.
write_c_project 24
cat >Makefile <<'END'
OBJECTS := $(patsubst src/%.c,build/%.o,$(wildcard src/term*.c))
program: build/main.o build/libterms.a
	gcc -o $@ $< -Wl,--whole-archive build/libterms.a -Wl,--no-whole-archive
build/libterms.a: $(OBJECTS)
	ar rcsD $@ $(sort $^)
build/%.o: src/%.c
	@mkdir -p build
	gcc -Iinclude -MMD -c -o $@ $<
-include $(wildcard build/*.d)
END
make -j8 | sort
assert_equal 600 "$("$B/program")"
make -C "$B" --question

echo '#define FACTOR 3' >include/project/factor.h
make -C "$B" -j8 | sort
assert_equal 900 "$(./program)"
make --question

touch "$B/src/term7.c"
make -j8
sha256sum program build/*
