# Usage: make -C preload OUTPUT=FILE
OUTPUT ?= ../bin/libnelfs.so
CFLAGS ?= -O2 -g
# Fortification would replace the wrappers with inline functions. A null path must
# reach the kernel, although the headers declare it nonnull. -z now keeps the
# dynamic linker out of signal handlers.
LIBRARY_FLAGS := -std=gnu11 -D_GNU_SOURCE -U_FORTIFY_SOURCE -fno-delete-null-pointer-checks \
	-Wall -Wextra -Wconversion -Wshadow -Wno-nonnull-compare \
	-shared -fPIC -fvisibility=hidden -Wl,-z,now,-z,defs,-Bsymbolic-functions,--as-needed

$(OUTPUT): $(wildcard *.c *.h) Makefile
	@mkdir -p $(@D)
	$(CC) $(CFLAGS) $(LIBRARY_FLAGS) -o $@ $(wildcard *.c)

.PHONY: lint
lint:
	$(CC) $(CFLAGS) $(LIBRARY_FLAGS) -Werror -fanalyzer -o /dev/null $(wildcard *.c)
	cppcheck --quiet --error-exitcode=1 --enable=warning,style,performance,portability --inline-suppr \
		--suppress=unusedStructMember .
