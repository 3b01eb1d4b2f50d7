// SPDX-License-Identifier: MIT OR GPL-2.0-only

// annotate_request runs in the caller, before the kernel queues a FUSE request. The caller then sleeps
// until the reply, so its record does not change while a mount handles the request.

#include "record.h"
#include "request.h"

char program_license[] SEC("license") = "Dual MIT/GPL";

enum { MAX_THREAD_COUNT = 1 << 16, IOVEC_SIZE = 16 };

struct {
    __uint(type, BPF_MAP_TYPE_HASH);
    __uint(map_flags, BPF_F_NO_PREALLOC);
    __uint(max_entries, MAX_THREAD_COUNT);
    __type(key, struct thread_key);
    __type(value, struct record);
} records SEC(".maps");

struct {
    __uint(type, BPF_MAP_TYPE_HASH);
    __uint(map_flags, BPF_F_NO_PREALLOC);
    __uint(max_entries, MAX_THREAD_COUNT);
    __type(key, struct chunk_key);
    __type(value, struct chunk);
} chunks SEC(".maps");

// The first value of each element, which is too large for the stack.
union {
    struct record record;
    struct chunk chunk;
} empty_element;

// These put the enumerations into the object's BTF, for bpf2go.
enum limit unused_limit;
enum list unused_list;
enum namespace_kind unused_namespace_kind;
enum transfer_kind unused_transfer_kind;
enum buffer_kind unused_buffer_kind;

static __always_inline void *get_element(void *map, const void *key) {
    void *element = bpf_map_lookup_elem(map, key);
    if (element || bpf_map_update_elem(map, key, &empty_element, BPF_ANY) != 0)
        return element;
    return bpf_map_lookup_elem(map, key);
}

// copy_list returns whether all size bytes at source are in the thread's chunks.
static __always_inline int copy_list(struct record *record, enum list list, const char *source, __u64 size) {
    record->has_chunks = 1;
    for (__u32 index = 0; index < CHUNK_COUNT && size > 0; index++) {
        struct chunk_key key = {record->thread, list * CHUNK_COUNT + index};
        struct chunk *chunk = get_element(&chunks, &key);
        __u64 part_size = size;
        barrier_var(part_size); // the verifier must see the bound on this register
        if (part_size > CHUNK_SIZE)
            part_size = CHUNK_SIZE;
        if (!chunk || bpf_probe_read_kernel(chunk->data, (__u32)part_size, source) != 0)
            return 0;
        source += part_size;
        size -= part_size;
    }
    return size == 0;
}

static __always_inline void copy_amd64_registers(struct record *record, const struct task_struct *task,
                                                 const struct pt_regs___amd64 *saved) {
    __u64 *registers = record->registers;
    record->is_compat = (task->thread_info.status & TS_COMPAT) != 0;
    registers[0] = (__u64)(__s32)saved->orig_ax;
    registers[3] = saved->dx;
    registers[7] = saved->sp;
    registers[8] = saved->ip;
    if (record->is_compat) {
        registers[1] = saved->bx;
        registers[2] = saved->cx;
        registers[4] = saved->si;
        registers[5] = saved->di;
        registers[6] = saved->bp;
    } else {
        registers[1] = saved->di;
        registers[2] = saved->si;
        registers[4] = saved->r10;
        registers[5] = saved->r8;
        registers[6] = saved->r9;
    }
}

static __always_inline void copy_arm64_registers(struct record *record, const struct pt_regs___arm64 *saved) {
    __u64 *registers = record->registers;
    record->is_compat = (saved->pstate & PSR_MODE32_BIT) != 0;
    registers[0] = (__u64)saved->syscallno;
    registers[1] = saved->orig_x0;
    bpf_core_read(&registers[2], 5 * sizeof *registers, &saved->regs[1]);
    registers[7] = record->is_compat ? BPF_CORE_READ(saved, regs[13]) : BPF_CORE_READ(saved, sp);
    registers[8] = saved->pc;
}

static __always_inline void copy_registers(struct record *record, struct task_struct *task) {
    const void *saved = (const void *)bpf_task_pt_regs(task);
    if (bpf_core_field_exists(((struct pt_regs___amd64 *)0)->orig_ax))
        copy_amd64_registers(record, task, saved);
    else
        copy_arm64_registers(record, saved);
}

static __always_inline void copy_credentials(struct record *record, const struct task_struct *task) {
    const struct cred *credentials = task->cred;
    record->capabilities = credentials->cap_effective.val;
    if (credentials->user_ns->level == 0)
        record->namespace_kind = NAMESPACE_INITIAL;
    else
        record->namespace_kind = credentials->user_ns == task->real_cred->user_ns ? NAMESPACE_OWN : NAMESPACE_OTHER;

    const struct group_info *groups = credentials->group_info;
    record->group_count = (__u32)groups->ngroups;
    __u64 size = record->group_count * sizeof *record->groups;
    barrier_var(size);
    if (size <= sizeof record->groups)
        record->has_groups = bpf_probe_read_kernel(record->groups, (__u32)size, &groups->gid) == 0;
    else
        record->has_groups = (__u8)copy_list(record, LIST_GROUPS, (const char *)&groups->gid, size);
}

static __always_inline void copy_identity(struct identity *identity, const struct task_struct *task) {
    const struct cred *credentials = task->real_cred;
    identity->real_uid = credentials->uid.val;
    identity->real_gid = credentials->gid.val;
    identity->file_system_uid = credentials->fsuid.val;
    identity->file_system_gid = credentials->fsgid.val;
    identity->mount_namespace = task->nsproxy->mnt_ns->ns.inum;
    identity->user_namespace_level = (__u32)credentials->user_ns->level;
}

static __always_inline void copy_walk(struct record *record, const struct task_struct *task) {
    const struct nameidata *walk = task->nameidata;
    record->has_walk = walk != 0;
    record->path_size = 0;
    if (!walk)
        return;
    record->lookup_flags = walk->flags;
    record->symlink_depth = walk->depth;
    if (record->opcode == FUSE_LOOKUP) {
        long size = bpf_probe_read_kernel_str(record->path, sizeof record->path, walk->last.name);
        record->path_size = size > 0 ? (__u32)size : 0;
    }
}

static __always_inline void copy_worker_request(struct record *record, const struct task_struct *task) {
    record->is_ring_thread = (task->flags & PF_IO_WORKER) != 0;
    record->worker_opcode = 0;
    if (!bpf_core_type_exists(struct io_worker) || !record->is_ring_thread)
        return;
    const struct io_worker *worker = task->worker_private; // null in the thread that polls a submission queue
    const char *work = worker ? (const char *)BPF_CORE_READ(worker, cur_work) : 0;
    if (!work)
        return;
    const struct io_kiocb *request = (const void *)(work - bpf_core_field_offset(((struct io_kiocb *)0)->work));
    record->worker_opcode = BPF_CORE_READ(request, opcode);
    if (record->worker_opcode == IORING_OP_OPENAT || record->worker_opcode == IORING_OP_OPENAT2)
        record->worker_open_flags = (__u32)BPF_CORE_READ((const struct io_open *)request, how.flags);
}

// is_ring_request tells an io_kiocb from the other structures that start with an asynchronous kiocb. Only
// in that does a pointer lead to a thread that uses io_uring, and that is in the process of the executing one.
static __always_inline int is_ring_request(const struct io_kiocb *request, const struct task_struct *task) {
    if (bpf_core_field_exists(request->tctx)) {
        const struct io_uring_task *context = BPF_CORE_READ(request, tctx);
        const struct task_struct *submitter = BPF_CORE_READ(context, task);
        return BPF_CORE_READ(submitter, tgid) == task->tgid && BPF_CORE_READ(submitter, io_uring) == context;
    }
    const struct task_struct *submitter = BPF_CORE_READ((const struct io_kiocb___6_12 *)request, task);
    return BPF_CORE_READ(submitter, tgid) == task->tgid && BPF_CORE_READ(submitter, io_uring) != 0;
}

static __always_inline void copy_ring_request(struct record *record, const struct io_kiocb *request) {
    struct transfer *transfer = &record->transfer;
    const struct io_async_rw *state = BPF_CORE_READ(request, async_data);
    transfer->ring_opcode = BPF_CORE_READ(request, opcode);
    transfer->ring_flags = BPF_CORE_READ(request, flags);
    transfer->descriptor = BPF_CORE_READ(request, cqe.fd);
    transfer->address = BPF_CORE_READ((const struct io_rw *)request, addr);
    transfer->done_size = BPF_CORE_READ(state, bytes_done);
    // iter has advanced beyond this FUSE request. iter_state is from the start of the attempt.
    transfer->remaining_size = BPF_CORE_READ(state, iter.count);
    transfer->skipped_size = BPF_CORE_READ(state, iter_state.iov_offset);
    transfer->buffer_kind = BUFFER_OTHER;

    __u8 type = BPF_CORE_READ(state, iter.iter_type);
    if (type == bpf_core_enum_value(enum iter_type, ITER_UBUF)) {
        transfer->buffer_kind = BUFFER_SINGLE;
        transfer->address = (__u64)BPF_CORE_READ(state, iter.ubuf);
    } else if (type == bpf_core_enum_value(enum iter_type, ITER_IOVEC)) {
        __u64 length = BPF_CORE_READ(state, iter_state.nr_segs);
        __u64 consumed_length = length - BPF_CORE_READ(state, iter.nr_segs);
        const char *vector = (const char *)BPF_CORE_READ(state, iter.__iov) - consumed_length * IOVEC_SIZE;
        transfer->vector_length = (__u32)length;
        if (copy_list(record, LIST_VECTOR, vector, length * IOVEC_SIZE))
            transfer->buffer_kind = BUFFER_VECTOR;
    }
}

static __always_inline void copy_transfer(struct record *record, const struct task_struct *task,
                                          const struct fuse_req *request) {
    struct transfer *transfer = &record->transfer;
    transfer->kind = TRANSFER_NONE;
    if (record->opcode != FUSE_READ && record->opcode != FUSE_WRITE)
        return;
    const char *arguments = (const char *)BPF_CORE_READ(request, args);
    const struct fuse_io_args *io_arguments =
        (const void *)(arguments - bpf_core_field_offset(((struct fuse_io_args *)0)->ap.args));
    const struct fuse_io_priv *io = BPF_CORE_READ(io_arguments, io);
    if (!io) // the request is for the page cache
        return;
    const struct kiocb *control = BPF_CORE_READ(io, iocb);
    transfer->start_offset = (__u64)BPF_CORE_READ(control, ki_pos);
    transfer->flags = (__u32)BPF_CORE_READ(control, ki_flags);
    if (!BPF_CORE_READ(control, ki_complete)) {
        transfer->kind = TRANSFER_SYNCHRONOUS;
    } else if (bpf_core_type_exists(struct io_async_rw) && is_ring_request((const void *)control, task)) {
        transfer->kind = TRANSFER_RING;
        copy_ring_request(record, (const void *)control);
    } else {
        transfer->kind = TRANSFER_OTHER_ASYNCHRONOUS;
        if (bpf_core_type_exists(struct aio_kiocb))
            transfer->control_block = BPF_CORE_READ((const struct aio_kiocb *)control, ki_res.obj);
    }
}

SEC("tp_btf/fuse_request_send")
int annotate_request(const struct fuse_req *const *arguments) {
    const struct fuse_req *request = arguments[0];
    struct task_struct *task = bpf_get_current_task_btf();
    if (is_background(request) || task->flags & PF_EXITING) // an exiting thread has had its delete_records
        return 0;
    const struct fuse_conn *connection = get_connection(request);
    struct thread_key thread = {connection->pid_ns->ns.inum, request->in.h.pid};
    // The ID is zero outside the mount's PID namespace.
    struct record *record = thread.thread_id != 0 ? get_element(&records, &thread) : 0;
    if (!record)
        return 0;
    record->thread = thread;
    record->request_id = request->in.h.unique;
    record->opcode = request->in.h.opcode;
    record->device = connection->dev;
    copy_registers(record, task);
    copy_credentials(record, task);
    copy_identity(&record->identity, task);
    copy_walk(record, task);
    copy_worker_request(record, task);
    copy_transfer(record, task, request);
    return 0;
}

static __always_inline void delete_record(struct thread_key thread) {
    const struct record *record = bpf_map_lookup_elem(&records, &thread);
    if (!record)
        return;
    for (__u32 index = 0; record->has_chunks && index < LIST_COUNT * CHUNK_COUNT; index++) {
        struct chunk_key key = {thread, index};
        bpf_map_delete_elem(&chunks, &key);
    }
    bpf_map_delete_elem(&records, &thread);
}

// This also runs at sched_prepare_exec, after which a secondary thread takes its leader's ID.
// A record that a skipped run leaves matches no later request, and serves the next thread with that ID.
SEC("raw_tp/sched_process_exit")
int delete_records(void) {
    const struct task_struct *task = bpf_get_current_task_btf();
    const struct pid *ids = task->thread_pid;
    const char *numbers = (const char *)ids + bpf_core_field_offset(ids->numbers);
    for (__u64 level = 0; level <= MAX_PID_NS_LEVEL && level <= ids->level; level++) {
        const struct upid *id = (const void *)(numbers + level * bpf_core_type_size(struct upid));
        delete_record((struct thread_key){BPF_CORE_READ(id, ns, ns.inum), (__u32)BPF_CORE_READ(id, nr)});
    }
    return 0;
}
