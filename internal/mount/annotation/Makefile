# The generated files are committed, so that `go build` needs no C compiler. Run `make` after a change in bpf/.
# The object depends on the compiler's version.
LLVM_VERSION := 14
BPF_FLAGS := -std=gnu11 -mcpu=v3 -Wall -Wextra -Wconversion -Wshadow -Werror
OUTPUT ?= .
BPF2GO = go tool bpf2go -go-package annotation -output-dir $(OUTPUT) -target bpfel -cc clang-$(LLVM_VERSION) -strip llvm-strip-$(LLVM_VERSION)

.PHONY: generate lint
generate:
	$(BPF2GO) bpf bpf/annotate.c -- $(BPF_FLAGS)
	$(BPF2GO) wakeup bpf/wakeup.c -- $(BPF_FLAGS)

lint:
	clang-format-$(LLVM_VERSION) --dry-run --Werror bpf/*.[ch]
	clang-tidy-$(LLVM_VERSION) --quiet bpf/*.c -- --target=bpf -O2 -g $(BPF_FLAGS)
	directory=$$(mktemp -d) && trap 'rm -r "$$directory"' EXIT && $(MAKE) --no-print-directory generate OUTPUT="$$directory" && \
		for file in *_bpfel.go *_bpfel.o; do \
			cmp "$$directory/$$file" $$file || { echo "$$file does not match bpf/; run make in $(CURDIR)"; exit 1; }; \
		done
