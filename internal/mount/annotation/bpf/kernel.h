// SPDX-License-Identifier: MIT OR GPL-2.0-only

// The few kernel types that the programs use. The loader finds each field's offset by its name, in the
// running kernel's BTF. A suffix after three underscores marks a variant that only some kernels have.

#pragma once

typedef unsigned char __u8;
typedef unsigned short __u16, __be16;
typedef unsigned int __u32, __be32, __wsum;
typedef unsigned long long __u64;
typedef int __s32;
typedef long long __s64;

// From the kernel's user-space interface.
enum {
    BPF_MAP_TYPE_HASH = 1,
    BPF_MAP_TYPE_ARRAY = 2,
    BPF_MAP_TYPE_ARRAY_OF_MAPS = 12,
    BPF_MAP_TYPE_RINGBUF = 27,
    BPF_F_NO_PREALLOC = 1,
    BPF_F_MMAPABLE = 1 << 10,
    BPF_RB_FORCE_WAKEUP = 2,
    BPF_ANY = 0,
    FUSE_LOOKUP = 1,
    FUSE_READ = 15,
    FUSE_WRITE = 16,
    FUSE_RELEASE = 18,
    FUSE_RELEASEDIR = 29,
    IORING_OP_OPENAT = 18,
    IORING_OP_OPENAT2 = 28,
};

// Macros, which BTF lacks.
enum {
    MAX_PID_NS_LEVEL = 32,
    PF_EXITING = 0x4,
    PF_IO_WORKER = 0x10,
    TS_COMPAT = 0x2,       // amd64
    PSR_MODE32_BIT = 0x10, // arm64
};

enum fuse_req_flag { FR_BACKGROUND };
enum iter_type { ITER_UBUF, ITER_IOVEC };

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)

struct pt_regs___amd64 {
    unsigned long orig_ax, di, si, dx, r10, r8, r9, bx, cx, bp, sp, ip;
};

struct pt_regs___arm64 {
    __u64 regs[31], sp, pc, pstate, orig_x0;
    __s32 syscallno;
};

struct thread_info {
    __u32 status;
};

struct ns_common {
    unsigned int inum;
};

struct pid_namespace {
    struct ns_common ns;
};

struct upid {
    int nr;
    struct pid_namespace *ns;
};

struct pid {
    unsigned int level;
    struct upid numbers[];
};

struct user_namespace {
    int level;
};

struct group_info {
    int ngroups;
    struct {
        __u32 val;
    } gid[];
};

typedef struct {
    __u64 val;
} kernel_cap_t;

typedef struct {
    __u32 val;
} kuid_t;

typedef struct {
    __u32 val;
} kgid_t;

struct mnt_namespace {
    struct ns_common ns;
};

struct nsproxy {
    struct mnt_namespace *mnt_ns;
};

struct cred {
    kuid_t uid, fsuid;
    kgid_t gid, fsgid;
    kernel_cap_t cap_effective;
    struct user_namespace *user_ns;
    struct group_info *group_info;
};

struct qstr {
    const unsigned char *name;
};

struct nameidata {
    struct qstr last;
    unsigned int flags, depth;
};

struct cfs_rq {
    unsigned int h_nr_runnable, h_nr_idle;
    struct rq *rq;
};

struct cfs_rq___6_12 {
    unsigned int h_nr_running, idle_h_nr_running, h_nr_delayed;
};

struct rq {
    struct cfs_rq cfs;
};

struct sched_entity {
    struct cfs_rq *cfs_rq;
};

struct task_struct {
    struct sched_entity se;
    struct thread_info thread_info;
    unsigned int flags;
    int tgid;
    struct pid *thread_pid;
    const struct cred *cred, *real_cred;
    struct nameidata *nameidata;
    struct nsproxy *nsproxy;
    struct io_uring_task *io_uring;
    void *worker_private;
};

struct kiocb {
    __s64 ki_pos;
    void *ki_complete;
    int ki_flags;
};

struct iov_iter {
    __u8 iter_type;
    const struct iovec *__iov;
    void *ubuf;
    unsigned long count, nr_segs;
};

struct iov_iter_state {
    unsigned long iov_offset, count, nr_segs;
};

struct io_event {
    __u64 obj;
};

struct aio_kiocb {
    struct io_event ki_res;
};

struct io_uring_task {
    struct task_struct *task;
};

struct io_cqe {
    int fd;
};

struct io_wq_work {
    char unused;
};

struct io_kiocb {
    __u8 opcode;
    __u64 flags;
    struct io_cqe cqe;
    struct io_uring_task *tctx;
    void *async_data;
    struct io_wq_work work;
};

struct io_kiocb___6_12 {
    struct task_struct *task;
};

struct io_rw {
    __u64 addr;
};

struct io_async_rw {
    unsigned long bytes_done;
    struct iov_iter iter;
    struct iov_iter_state iter_state;
};

struct open_how {
    __u64 flags;
};

struct io_open {
    struct open_how how;
};

struct io_worker {
    struct io_wq_work *cur_work;
};

struct fuse_conn {
    __u32 dev;
    struct pid_namespace *pid_ns;
};

struct fuse_chan {
    struct fuse_conn *conn;
};

struct fuse_mount {
    struct fuse_conn *fc;
};

struct fuse_in_header {
    __u32 opcode, pid;
    __u64 unique;
};

struct fuse_args {
    char unused;
};

struct fuse_req {
    struct fuse_args *args;
    unsigned long flags;
    struct {
        struct fuse_in_header h;
    } in;
    struct fuse_chan *chan;
};

struct fuse_req___6_12 {
    struct fuse_mount *fm;
};

struct fuse_args_pages {
    struct fuse_args args;
};

struct fuse_io_priv {
    struct kiocb *iocb;
};

struct fuse_io_args {
    struct fuse_args_pages ap;
    struct fuse_io_priv *io;
};

#pragma clang attribute pop
