# Splitting the volume into packages

## Problem

At 06d6d31 `storage/volume` had 12,987 lines. Its type `Volume` had 43 fields and 299 methods in 62 files, and
223 of the 456 dependencies between its 70 largest files pointed upward. Three planned changes needed it at once: a read
path that runs on an event loop or on another server, a commit with one device write, and caches. The directory groups
also imported each other in cycles.

## Result

| Package | Lines | Has |
|---|--:|---|
| `volume` | 2,753 | Construction, roles, sessions, checkpoints, inspection, and the dispatch of calls |
| `coherence` | 1,735 | Pages, sizes, `ETXTBSY`, byte-range locks |
| `commit` | 1,649 | Plans, and the order of flushes, execution and reply |
| `recovery` | 1,496 | Redo, and the standby's applier |
| `largewrite` | 1,287 | Stages, undo records, in-place writes |
| `fsop` | 861 | The system call of each intent |
| `readpath` | 811 | Calls that change nothing |
| `fscall` | 767 | One call: its user, its waits |
| `backing` | 742 | Syncs, full disks, notes, the repair of data |
| `visibility` | 550 | When a call must wait |
| `resolve` | 440 | Walks, the directory cache |
| `history` | 419 | Epochs and witnesses |
| `deferral` | 388 | Marks |
| `mirroring`, `recordlog`, `lifecycle`, `progress`, `lockorder` | 657 | |

These are 14,555 lines without tests, 12% more than before: import blocks, package comments, and the lists of
dependencies. `Volume` has 89 methods. No behavior was meant to change, and no speed was gained.

## Decisions

**Six packages were not enough.** The first plan had `readpath`, `resolve`, `visibility`, `commit`, `coherence` and
`recovery`, and five more. But all of them use `Call`, stop the volume after an error, and report progress, and three
append to the log. Each of those needs a package below its users, or else an interface that is `Volume` under another name.

**`state/coherence` was not extended.** `Call` waits for recalls, and the coherence protocol takes a `Call`. In one package
that is a cycle. So the queues became `state/recall`, and the protocol is `storage/coherence`.

**Preparation is in `commit`, and execution in `fsop`.** The first plan kept both halves of an operation together. But
preparation needs walks, locks and other clients, and recovery needs none of those. Together, recovery would depend on
all of them. The cost is that a new operation takes a row in two tables.

**`Mutate` stays in `volume`.** It retries a mutation in its slot, and waits for recalls before the reply, so it
uses both `commit` and `coherence`. `commit` sees only `Recaller`, with four methods, and `ChangeSet`, with one.
The proposed `FindConflicts`, `Recall` and `Publish` would have been a new protocol: today each check postpones the call by itself.

**`View` is a struct, not an interface.** It has one implementation, and is on the path of every `stat`. Through an
interface, the `tree.File` of a lookup would move to the heap. For the same reason `readpath` drives a `KnownPath`
itself, and gives `resolve` no callback.

**Dependencies are exported fields**, set in `volume/parts.go`. Constructors would repeat each list twice more. The
parts that serve calls are made after recovery, since a checkpoint replaces the tables of sessions and locks.

**`volume` keeps aliases** of `Call`, `Mirror` and the other types in its signatures, so `server` and `replica` import only it.

**`Standby` stays in `volume`.** It was to go to `mirror/replica`. But a promotion turns it into the `Volume` that it
wraps, so there it would need all of that. Its applier is in `recovery`.

**One table has the files that a transfer keeps locked.** Large writes and large reads each had their own, and
`visibility` would have had to import both.

**There are five commit modes, not seven.** `selectCommitMode` chooses the order of flushes, execution and reply. A staged
and an in-place write have their data durable before their intent, and then take the ordinary order.

## Lock classes

Five locks were named as directory entries with a slash, and the stated order had one of them. Each key now has a class,
which is its rank. With the race detector, `keylock` panics if a goroutine requests a key that does not follow all that it
holds, so a test finds a wrong order without a deadlock. It found none in the product; two tests, which stood in for another holder, tripped it.

| Who holds a key | Verdict |
|---|---|
| The `Call` | The sweeper, the reaper and `Connect` have none, and every lock would take another argument |
| The goroutine, by its ID from `runtime.Stack` | Walks the stack twice for each lock, in tests with real timeouts |
| The goroutine, by its ID from `petermattis/goid` | Chosen. Only race builds link it |

Two locks pass to another goroutine, and call `Disown`: that of a large read, and the pages lock of a truncation.
The held keys are sharded by goroutine, since one mutex would order all calls and hide their races from the detector.
The session slot, the admission gate and log reservations are not key locks, and their order is not asserted.

## One table of uses

Three durable tables said that a client uses a file: page owners, programs' users and pending refreshes. Two were logged as locks with false families, and the third had magic session IDs, so recovery
asked `coherence` whether each lock was one. They are now `coherence.UseTable` and `record.Use`, with six kinds.

| Question | Choice | Alternative, and why not |
|---|---|---|
| The stored form | Unchanged. Only `record/use.go` knows it | A part of its own in the record. The old forms must be decoded for ever, so that would add a third form and a format version, for no gain |
| One map by kind and file, under one mutex | A `sync.Map` for each kind | Every read of the event loops asks for a page owner, and must take no lock |
| Kinds with one use for each file | A start replaces the entry | A set of sessions for all kinds. A change of the owner would then be two records, or a rule for each kind |

It removed about as many lines from `coherence` and `recovery` as it added to `record`. No speed was expected, and none was measured.

## Groups

| Cycle | Removed by |
|---|---|
| `storage` and `mirror` | `treecopy` is in `storage` |
| `wire` and `cluster` | `locate` is in `cluster` |
| `cluster` and `mirror`, `storage`, `state` | `provision` and `revocation` are in `ops` |
| `cluster` and `dev` | `netdelay` is in `sys` |
| `sys` and `wire` | `metrics`, which counts protocol calls, is in `wire` |

depguard keeps the order. Seven forbidden imports, added for a trial, each gave an error.

## Finding a package from the documents

A model that had only the README and `docs/` was given five changes: to a catch-up, `getcwd`, the event loops' `readlink`, the writeback's retries and the snapshot schedule. It named the right package for each, the fourth by
inference. It could not derive import paths from the table of packages, which now has them, and found four sentences unclear, which were rewritten.

## Method and mistakes

A throwaway program moved declarations by their `go/types` objects. It exported what crossed a package boundary, and
applied the same edits to the text of the injected bugs. The packages went bottom-up, so each commit builds.

- Removing the replays of protocol 1 broke two crash tests, which built such replays by hand. Only the tests near
  the change had run. They now number their replays, as every served mount does.
- Renaming identifiers inside comments also changed homonyms. A script listed each name in a comment that its package lacks.
- Three tests used private state across the new boundaries. `TestPostponedMutationWalksWithAllGroups` now causes a real
  recall, `TestReadLockDelaysWritesUntilItEndsOrExpires` waits for the real expiry, and the test of a read's snapshot moved to `readpath`.
