# TEST_FLAGS goes to the test runner, for example: make test TEST_FLAGS=-race
TEST_FLAGS ?=
FUZZ_TIME ?= 60s
KERNELS ?= 6.1 6.12
SET ?= quick
SEEDS ?= 100000
RELEASE_COMMIT := 06d6d31
RELEASE_BINARY := bin/release-$(RELEASE_COMMIT)/bin/nelfs
LINTER_VERSION := v2.16.0
LINTER := bin/golangci-lint-$(LINTER_VERSION)/golangci-lint
NFPM_VERSION := v2.48.0
NFPM := bin/nfpm-$(NFPM_VERSION)/nfpm
# `make package` writes here. VERSION=1.2.3 replaces the version that git gives.
DIST ?= dist

export PATH := $(PATH):/usr/sbin:/sbin

.PHONY: build package demo prepare-test test test-caches test-crash test-deploy-scale test-differential test-failover test-history test-hot-files test-injected-bugs test-kernels test-power-loss \
	test-release-upgrade test-reproductions test-revocation test-scale test-soak test-upgrade simulate fuzz lint update-test-costs

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/... ./test/history/nelfs-history
	@scripts/prepare-machine build
	@$(MAKE) --no-print-directory -C preload

package: $(NFPM)
	@scripts/prepare-machine build
	packaging/build $(NFPM) $(DIST)

demo:
	@scripts/prepare-machine demo
	@$(MAKE) --no-print-directory build
	@CGO_ENABLED=0 go run ./demo bin/nelfs

prepare-test:
	@scripts/prepare-machine test

RUNNER := go run ./test/runner $(TEST_FLAGS)

test: prepare-test
	$(RUNNER) -scripts quick ./...

# Rewrites the table by which the runner schedules, from the output of a `make test TEST_FLAGS=-race` that passed.
update-test-costs:
	test -s "$(LOG)"
	sed -En 's/^(ok|skip|xfail|xpass) +//p' "$(LOG)" | LC_ALL=C sort --stable --unique --key=1,2 >test/runner/costs.txt

# Runs a script for each known bug. SET is quick, long, a bug's ID or a script; see test/reproductions/README.md.
test-reproductions: prepare-test
	$(if $(filter long,$(SET)),@scripts/prepare-machine test-long-reproductions)
	$(RUNNER) -scripts "$(SET)"

# Upgrades clusters and mounts of the latest release under load, and opens what they left in a power loss.
test-release-upgrade: prepare-test build $(RELEASE_BINARY)
	/usr/bin/python3 -B test/reproductions/upgrade_from_release.py $(RELEASE_BINARY) bin/nelfs
	RELEASE_BINARY=$(abspath $(RELEASE_BINARY)) $(RUNNER) -binary bin/nelfs -scripts release

# The other test-* targets are the long versions of tests that `make test` runs briefly.
LONG_TEST := go test -count=1 -timeout=3h -v

# Sends each call of these suites at random to a cache or the primary.
test-caches: prepare-test
	NELFS_TEST_ALL_CACHES=1 $(RUNNER) ./test/conformance ./test/differential ./test/fault ./test/mirror ./test/permission ./test/preload ./test/programs

test-crash: prepare-test
	$(LONG_TEST) ./test/crash -depth 2 -rounds 100 -crashes 1000
	$(LONG_TEST) ./internal/storage/wal -seeds 20

test-deploy-scale: prepare-test
	$(LONG_TEST) ./test/deploy -run TestLargeCluster -deploy.servers=60 -deploy.clients=4000

test-differential: prepare-test
	$(LONG_TEST) ./test/differential -run TestAgainstLocalDisk -rapid.checks=1000 -rapid.seed=0
	$(LONG_TEST) ./test/preload -run IdenticalResults -preload.calls=100000

# At least 500 failovers under load. Each round is a cluster that suffers every fault. The check of their delay needs an idle machine.
# Then catch-ups, slow replicas, a cold redo, relays, repairs, drains and a rolling restart.
test-failover: prepare-test
	$(LONG_TEST) ./test/mirror -run TestFaultsUnderLoad -rounds 28 -parallel 4 -check-delay
	$(LONG_TEST) ./internal/mirror/replica -run 'CatchUp' -absence-rounds 20 -parallel 4
	$(LONG_TEST) ./test/mirror -run 'SlowReplica|ReadLoad'
	$(LONG_TEST) ./test/fault -run 'RedoThatMakesProgress|ThroughAnotherServer'
	$(LONG_TEST) ./test/deploy -run 'Repair|Drain|ReplacementOutlasts'
	$(LONG_TEST) ./test/farm -run RollingRestart

# Compares latencies, so it needs an idle machine.
test-hot-files: prepare-test
	$(LONG_TEST) ./test/fault -run TestHotFiles -hot-mounts=100 -hot-phase=40s -max-p99-ratio=2

test-history: prepare-test
	$(LONG_TEST) ./test/fault -run TestHistory -history-duration=10m

# Boots Debian's kernels in an emulator. TEST_FLAGS goes to the test binaries: -test.v, not -v.
test-kernels: prepare-test
	@scripts/prepare-machine test-kernels
	scripts/test-kernels $(KERNELS)

test-power-loss: prepare-test
	$(LONG_TEST) ./test/fault -run TestPowerLoss -power-losses=125 -power-loss-clusters=4

test-revocation: prepare-test
	$(LONG_TEST) ./test/permission -run TestRevocationUnderLoad -revocation.calls=3000000

test-injected-bugs: prepare-test
	$(LONG_TEST) ./test/crash -run TestCheckersDetectInjectedBugs -inject-bugs
	$(LONG_TEST) ./test/fault -run TestInjectedBugsAreDetected -inject-bugs -parallel=4
	$(LONG_TEST) ./test/crash -run TestFailoverCheckersDetectInjectedBugs -inject-bugs -parallel=2
	$(LONG_TEST) ./test/mirror -run TestInjectedBugsAreDetected -inject-bugs -parallel=2
	$(LONG_TEST) ./test/cacheroute -run TestInjectedBugsAreDetected -inject-bugs -parallel=4
	$(LONG_TEST) ./test/simulation -run TestInjectedBugsAreDetected -inject-bugs
	$(LONG_TEST) ./test/simulation -run TestInjectedReadPathBugsAreDetected -inject-bugs
	$(LONG_TEST) ./test/simulation -run TestInjectedFeedBugsAreDetected -inject-bugs -parallel=4
	$(LONG_TEST) ./test/simulation -run TestInjectedCacheServerBugsAreDetected -inject-bugs

test-scale: prepare-test
	$(LONG_TEST) ./test/scale -full
	$(LONG_TEST) ./test/scale -run TestPauseStorm -full -server-cpus 2

test-soak: prepare-test
	$(LONG_TEST) ./test/scale -run TestSoak -full -rate=1000 -soak=1h

test-upgrade: prepare-test
	$(LONG_TEST) ./test/workstation -run TestUpgradesUnderLoad -upgrades 1000

simulate: prepare-test
	go test ./test/simulation -count=1 -timeout=0 -run TestSeeds -v -seeds $(SEEDS)

# Runs each fuzz target in the repository for FUZZ_TIME.
fuzz: prepare-test
	grep -rHoP --include='*_test.go' '^func \KFuzz\w+' . | while IFS=: read -r file name; do \
		go test "$${file%/*}" -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZ_TIME) || exit; \
	done

lint: $(LINTER)
	@scripts/prepare-machine lint
	$(LINTER) run --allow-parallel-runners
	$(MAKE) -C preload lint
	$(MAKE) -C internal/mount/annotation lint
	shellcheck .ci/run scripts/* packaging/build packaging/postinstall packaging/preremove test/reproductions/*.sh test/peers/start-peer
	cd test/reproductions && /usr/bin/flake8 . ../peers

$(LINTER):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINTER_VERSION)

$(NFPM):
	GOBIN=$(abspath $(@D)) go install github.com/goreleaser/nfpm/v2/cmd/nfpm@$(NFPM_VERSION)

$(RELEASE_BINARY):
	mkdir -p bin
	git archive --prefix=release-$(RELEASE_COMMIT)/ $(RELEASE_COMMIT) | tar -x -C bin
	$(MAKE) -C bin/release-$(RELEASE_COMMIT) build
