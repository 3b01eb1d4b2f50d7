# TEST_FLAGS goes to `go test`, for example: make test TEST_FLAGS=-race
TEST_FLAGS ?=
LINTER_VERSION := v2.16.0
LINTER := bin/golangci-lint-$(LINTER_VERSION)/golangci-lint

.PHONY: build test lint demo

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

test:
	@scripts/prepare-machine test
	go test -count=1 -timeout=30m $(TEST_FLAGS) ./...

lint: $(LINTER)
	@scripts/prepare-machine lint
	$(LINTER) run --allow-parallel-runners
	shellcheck .ci/run scripts/*

$(LINTER):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINTER_VERSION)
