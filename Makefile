# TEST_FLAGS goes to `go test`, for example: make test TEST_FLAGS=-race
TEST_FLAGS ?=
LINTER_VERSION := v2.16.0
LINTER := bin/golangci-lint-$(LINTER_VERSION)/golangci-lint

export PATH := $(PATH):/usr/sbin:/sbin

.PHONY: build demo test test-revocation lint

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

demo:
	@scripts/prepare-machine demo
	@$(MAKE) --no-print-directory build
	@CGO_ENABLED=0 go run ./demo bin/nelfs

test:
	@scripts/prepare-machine test
	go test -count=1 -timeout=30m $(TEST_FLAGS) ./...

# The targets below are the long versions of tests that `make test` runs briefly.
test-revocation:
	@scripts/prepare-machine test
	go test -count=1 -timeout=60m -v ./test/permission -run TestRevocationUnderLoad -revocation.calls=3000000

lint: $(LINTER)
	@scripts/prepare-machine lint
	$(LINTER) run --allow-parallel-runners
	shellcheck .ci/run scripts/*

$(LINTER):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINTER_VERSION)
