// SPDX-License-Identifier: MIT OR GPL-2.0-only

// What the programs share with the mount. bpf2go generates the Go types from these.

#pragma once

#include "kernel.h"

enum limit {
    INLINE_GROUP_COUNT = 32,
    PATH_SIZE = 1024,
    // A map's element stays below a page, since the kernel allocates it without waiting for memory.
    CHUNK_SIZE = 1920,
    // CHUNK_COUNT chunks hold a vector of UIO_MAXIOV buffers.
    CHUNK_COUNT = 9,
};

// list selects the chunks of a thread.
enum list { LIST_GROUPS, LIST_VECTOR, LIST_COUNT };

enum namespace_kind {
    NAMESPACE_INITIAL,
    NAMESPACE_OWN,   // the thread's own user namespace
    NAMESPACE_OTHER, // the kernel acts for another user, as overlayfs does for its mounter
};

enum transfer_kind {
    TRANSFER_NONE,
    TRANSFER_SYNCHRONOUS,
    TRANSFER_RING,
    TRANSFER_OTHER_ASYNCHRONOUS, // Linux AIO, a loop device or a stacked file system
};

enum buffer_kind { BUFFER_OTHER, BUFFER_SINGLE, BUFFER_VECTOR };

// transfer is the kiocb of a direct READ or WRITE.
struct transfer {
    __u64 start_offset;
    __u64 control_block; // the user's struct iocb, if the kiocb is of Linux AIO
    __u32 flags;         // IOCB_ flags, of which the lowest are the RWF_ flags
    __u8 kind;           // enum transfer_kind

    // The rest is set for TRANSFER_RING, and describes the current attempt.
    __u8 ring_opcode;
    __u8 buffer_kind;
    __u64 ring_flags;     // REQ_F_ flags
    __u64 done_size;      // of the earlier attempts
    __u64 remaining_size; // after this FUSE request
    __u64 address;        // of a BUFFER_SINGLE, or else that of the submission
    __u64 skipped_size;   // at the start of the buffer
    __u32 vector_length;  // of LIST_VECTOR
    __s32 descriptor;
};

// identity is that of the thread itself, for whomever the kernel acts.
struct identity {
    __u32 real_uid, real_gid, file_system_uid, file_system_gid;
    __u32 mount_namespace;      // its inode number
    __u32 user_namespace_level; // zero for the initial one
};

// thread_key identifies a thread as a mount sees it.
struct thread_key {
    __u32 pid_namespace; // the inode number of the mount's
    __u32 thread_id;
};

// record describes the latest request for which a thread has waited.
struct record {
    struct thread_key thread;
    __u64 request_id; // zero before Linux 6.18, which assigns it after the tracepoint
    __u32 device;
    __u32 opcode;

    __u64 registers[9]; // as in /proc/PID/syscall
    __u8 is_compat;

    __u8 is_ring_thread;
    __u8 worker_opcode; // of the request that an io_uring worker is executing, or zero
    __u32 worker_open_flags;

    __u64 capabilities;
    __u8 namespace_kind;
    __u8 has_groups; // in groups, or else in LIST_GROUPS
    __u32 group_count;
    __u32 groups[INLINE_GROUP_COUNT];

    struct identity identity;
    struct transfer transfer;

    __u8 has_chunks; // stays set until the thread exits
    __u8 has_walk;
    __u32 lookup_flags;
    __u32 symlink_depth;
    // path is set for a LOOKUP: the text that is being walked, from the current component on.
    __u32 path_size; // with the terminator
    __u8 path[PATH_SIZE];
};

struct chunk_key {
    struct thread_key thread;
    __u32 index; // list * CHUNK_COUNT, plus the chunk's index in that list
};

struct chunk {
    __u8 data[CHUNK_SIZE];
};
