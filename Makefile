# TEST_FLAGS goes to `go test`, for example: make test TEST_FLAGS=-race
TEST_FLAGS ?=
FUZZ_TIME ?= 60s
LINTER_VERSION := v2.16.0
LINTER := bin/golangci-lint-$(LINTER_VERSION)/golangci-lint

export PATH := $(PATH):/usr/sbin:/sbin

.PHONY: build demo prepare-test test test-revocation test-injected-bugs test-scale test-soak fuzz lint

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

demo:
	@scripts/prepare-machine demo
	@$(MAKE) --no-print-directory build
	@CGO_ENABLED=0 go run ./demo bin/nelfs

prepare-test:
	@scripts/prepare-machine test

test: prepare-test
	go test -count=1 -timeout=30m $(TEST_FLAGS) ./...

# The test-* targets are the long versions of tests that `make test` runs briefly.
LONG_TEST := go test -count=1 -timeout=3h -v

test-revocation: prepare-test
	$(LONG_TEST) ./test/permission -run TestRevocationUnderLoad -revocation.calls=3000000

test-injected-bugs: prepare-test
	$(LONG_TEST) ./test/crash -run TestCheckersDetectInjectedBugs -inject-bugs

test-scale: prepare-test
	$(LONG_TEST) ./test/scale -full

test-soak: prepare-test
	$(LONG_TEST) ./test/scale -run TestSoak -soak=1h

# Runs each fuzz target in the repository for FUZZ_TIME.
fuzz: prepare-test
	grep -rHoP --include='*_test.go' '^func \KFuzz\w+' . | while IFS=: read -r file name; do \
		go test "$${file%/*}" -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZ_TIME) || exit; \
	done

lint: $(LINTER)
	@scripts/prepare-machine lint
	$(LINTER) run --allow-parallel-runners
	shellcheck .ci/run scripts/*

$(LINTER):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINTER_VERSION)
