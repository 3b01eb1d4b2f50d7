version: "2"

run:
  build-tags:
    - manual

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nolintlint
    - predeclared
    - reassign
    - revive
    - sloglint
    - unconvert
    - unparam
    - usetesting
    - wastedassign
  settings:
    depguard:
      # docs/design/architecture.md explains these rules. Tests may import anything.
      rules:
        # A group imports only those before it: sys, wire, cluster, state, storage, server, mirror, ops, dev.
        # The mount is beside storage and server, and neither side imports the other.
        sys:
          files: ["**/internal/sys/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/wire
            - pkg: nelmark.example/nelfs/internal/cluster
            - pkg: nelmark.example/nelfs/internal/state
            - pkg: nelmark.example/nelfs/internal/storage
            - pkg: nelmark.example/nelfs/internal/server
            - pkg: nelmark.example/nelfs/internal/mount
            - pkg: nelmark.example/nelfs/internal/mirror
            - pkg: nelmark.example/nelfs/internal/ops
            - pkg: nelmark.example/nelfs/internal/dev
        wire:
          files: ["**/internal/wire/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/cluster
            - pkg: nelmark.example/nelfs/internal/state
            - pkg: nelmark.example/nelfs/internal/storage
            - pkg: nelmark.example/nelfs/internal/server
            - pkg: nelmark.example/nelfs/internal/mount
            - pkg: nelmark.example/nelfs/internal/mirror
            - pkg: nelmark.example/nelfs/internal/ops
            - pkg: nelmark.example/nelfs/internal/dev
        cluster:
          files: ["**/internal/cluster/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/state
            - pkg: nelmark.example/nelfs/internal/storage
            - pkg: nelmark.example/nelfs/internal/server
            - pkg: nelmark.example/nelfs/internal/mount
            - pkg: nelmark.example/nelfs/internal/mirror
            - pkg: nelmark.example/nelfs/internal/ops
            - pkg: nelmark.example/nelfs/internal/dev
        state:
          files: ["**/internal/state/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/storage
            - pkg: nelmark.example/nelfs/internal/server
            - pkg: nelmark.example/nelfs/internal/mount
            - pkg: nelmark.example/nelfs/internal/mirror
            - pkg: nelmark.example/nelfs/internal/ops
            - pkg: nelmark.example/nelfs/internal/dev
        storage:
          files: ["**/internal/storage/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/server
            - pkg: nelmark.example/nelfs/internal/mount
            - pkg: nelmark.example/nelfs/internal/mirror
            - pkg: nelmark.example/nelfs/internal/ops
            - pkg: nelmark.example/nelfs/internal/dev
        server:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/mount
            - pkg: nelmark.example/nelfs/internal/mirror
            - pkg: nelmark.example/nelfs/internal/ops
            - pkg: nelmark.example/nelfs/internal/dev
        mount:
          files: ["**/internal/mount/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/storage
            - pkg: nelmark.example/nelfs/internal/server
            - pkg: nelmark.example/nelfs/internal/mirror
            - pkg: nelmark.example/nelfs/internal/ops
            - pkg: nelmark.example/nelfs/internal/dev
        mirror:
          files: ["**/internal/mirror/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/mount
            - pkg: nelmark.example/nelfs/internal/ops
            - pkg: nelmark.example/nelfs/internal/dev
        ops:
          files: ["**/internal/ops/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/dev
        # The parts of a volume.
        volume-parts:
          files: ["**/internal/storage/**", "!**/internal/storage/volume/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/storage/volume
        readpath:
          files: ["**/internal/storage/readpath/**", "**/internal/storage/resolve/**", "**/internal/storage/visibility/**", "**/internal/storage/fscall/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/storage/coherence
            - pkg: nelmark.example/nelfs/internal/storage/commit
            - pkg: nelmark.example/nelfs/internal/storage/recordlog
            - pkg: nelmark.example/nelfs/internal/storage/wal
        commit:
          files: ["**/internal/storage/commit/**", "**/internal/storage/fsop/**", "**/internal/storage/largewrite/**", "**/internal/storage/mirroring/**", "**/internal/storage/recordlog/**", "**/internal/storage/backing/**", "**/internal/storage/deferral/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/storage/coherence
            - pkg: nelmark.example/nelfs/internal/storage/readpath
        coherence:
          files: ["**/internal/storage/coherence/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/storage/commit
            - pkg: nelmark.example/nelfs/internal/storage/readpath
        # The parts of a mount.
        pathwalk:
          files: ["**/internal/mount/pathwalk/**", "!$test"]
          deny:
            - pkg: nelmark.example/nelfs/internal/mount/dentry
            - pkg: nelmark.example/nelfs/internal/mount/pagecache
    errcheck:
      exclude-functions:
        # Linux releases the descriptor whatever close returns, and durability
        # comes from fsync, never from close.
        - golang.org/x/sys/unix.Close
        - syscall.Close
    misspell:
      ignore-rules:
        - exportfs
    sloglint:
      no-mixed-args: false
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - comments
      - std-error-handling

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable:
    - gofmt
    - goimports
