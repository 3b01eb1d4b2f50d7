# Splitting `fusefs`

## Problem

At 06d6d31 `mount/fusefs` had 13,352 lines around three types: `fileSystem` with 209 methods, `upcall` with 133 and `nodeTable` with 85. Any method could reach any state, and three redesigns had to change the package at once. A review assigned its files to packages, with the rule that `pathwalk` imports neither `pagecache` nor `dentry`.

The files were easy to assign. The state was not: `node` had the fields of five mechanisms, `handle` of five and `systemCallState` of four, and Go lets no lower package name the types of a higher one.

## Where the state went

| Option | Result |
|---|---|
| One package of shared structs with exported fields | Not built. Every mechanism could still change every field |
| A side table in each package, by node or thread | Not built. It costs a map lookup and a lock for each mechanism in each upcall, and each table needs its own removal |
| Slots of type `any` on nodes and threads | Not built. The handoff test follows fields by reflection, and would lose them |
| Composition in `fusefs` | **Chosen for threads and handles.** `threadState` and `openHandle` have one field of each package's own type, and `upcall.ThreadTable` takes the former as a type parameter. An upcall is still one allocation |
| One interface | **Chosen for nodes**, which `inode` allocates under its lock. `Node.Cache` is `pagecache.FileState`, in the same allocation. The handoff test fails for a carried interface whose dynamic type it is not given |

The node table's lock still guards the per-node state of `isize` and `dentry`. A lock for each file would change which interleavings are possible, so it is left to a redesign. `Node` and `Handle` therefore export the fields that several packages share.

## Differences from the review

- `upcall` is its own package, and not part of `pathwalk`. `asyncio` and `pagecache` need the caller, and no walk.
- `remote` and `kernel` have what every package needs: sending a request, and the superblock. Without them each package would have needed the `fileSystem`.
- `linkcount` is not in `dentry`. It needs `pagecache` and no dentry, so those two now do not import each other.
- `isize` has the model of `i_size`, which makes no I/O. `pagecache` had 3,278 lines with it, against an estimate of 2,630.
- `pathwalk` has the library's resolver too, beside the forwarding whose steps it builds, and the permission checks that read its plans.
- `namespace` was not extracted. It has 450 lines without the handoff, constructs the `fileSystem` and suspends its parts, so a package would need most of that type exported.
- The atomic flag with which a lookup would skip `pagecache` and `dentry` is a change of behavior, and was not made. `lookUp` still calls each mechanism in turn.

## Method

1. Inside the package, each mechanism got a type with only its dependencies. The compiler then showed every access that crossed a boundary.
2. A throwaway program on `go/types` moved one group of files at a time. It refused a group that referred to anything left behind, and exported only the names that other packages used.

The 136 tests of the package passed after the split, with those of private state beside their mechanisms. Tests that need a real mount stayed in `fusefs`. For them `HasAcknowledgedRefresh` and `HasRegisteredHiddenDirectory` exist, and a few constants are exported.

One detail differs. A path walk that discards its answers no longer discards the rest of a split read, which no system call that walks a path has.

## Size

Lines without tests, directly after each extraction:

| Package | Lines | Package | Lines |
|---|--:|---|--:|
| `pagecache` | 2,615 | `library` | 745 |
| `fusefs` | 2,553 | `upcall` | 365 |
| `pathwalk` | 1,737 | `locks` | 340 |
| `asyncio` | 1,628 | `deadline` | 306 |
| `dentry` | 1,595 | `linkcount` | 275 |
| `inode` | 966 | `remote` | 265 |
| `isize` | 842 | `kernel`, `selfcall` | 353 |

That is about 14,600, so the split added over 1,200 lines of constructors, accessors, imports and comments, although support for 1c02a8f was deleted. The expectation of fewer lines was wrong for a move: only replacing mechanisms removes any. The speed of the split by itself was not measured.

## The handoff

gob matches fields by name and ignores the names of types, so the format test now lists each field by its path from `State`. An embedded struct is a named field to gob. `HandleState` and `ThreadState` therefore stay flat in `fusefs`, and copy each package's snapshot.

1c02a8f and 06d6d31 both announce handoff format 1. Only the later sets `HasSplitReads`, which `Adopt` uses to refuse the earlier. It also refuses a mount of 06d6d31 that still has writes which 1c02a8f began, since the code that completed those is gone. `upgrade_from_release.py` and the other release scripts gave their expected results after the split.
