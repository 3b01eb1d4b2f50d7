// SPDX-License-Identifier: MIT OR GPL-2.0-only

// wake_worker wakes the thread that will serve a request of one FUSE connection: the worker of the caller's
// CPU if that is free and no other thread needs the CPU, and otherwise one of the connection's readers. It affects only
// speed.

#include "request.h"

char program_license[] SEC("license") = "Dual MIT/GPL";

enum { MAX_CPU_COUNT = 1024, OWNER_COUNT = 1024, RING_SIZE = 4096 };

enum worker_state {
    WORKER_BUSY,     // or absent
    WORKER_SLEEPING, // on its ring
    WORKER_REPLYING, // it runs again as soon as its caller sleeps
    WORKER_ASSIGNED, // a request has changed one of the previous two states to this
};

struct dispatch_state {
    __u32 device;
    __u32 is_enabled;
    __u32 padding[14];
    struct {
        __u32 state; // enum worker_state
        __u32 padding[15];
    } workers[MAX_CPU_COUNT];
    // The CPU of each thread's latest request, by thread ID modulo OWNER_COUNT.
    struct {
        __u32 cpu;
        __u32 padding[15];
    } callers[OWNER_COUNT];
};

struct {
    __uint(type, BPF_MAP_TYPE_ARRAY);
    __uint(map_flags, BPF_F_MMAPABLE);
    __uint(max_entries, 1);
    __type(key, __u32);
    __type(value, struct dispatch_state);
} state SEC(".maps");

// The records of these rings have no content. A ring is the only way for a program to wake a thread.
struct ring {
    __uint(type, BPF_MAP_TYPE_RINGBUF);
    __uint(max_entries, RING_SIZE);
} reader_ring SEC(".maps");

struct {
    __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
    __uint(max_entries, MAX_CPU_COUNT);
    __type(key, __u32);
    __array(values, struct ring);
} worker_rings SEC(".maps");

enum worker_state unused_worker_state; // for bpf2go

static __always_inline void signal_ring(void *ring) {
    __u64 content = 0;
    if (ring)
        bpf_ringbuf_output(ring, &content, sizeof content, BPF_RB_FORCE_WAKEUP);
}

// count_runnable_threads is for the current CPU. Without CONFIG_FAIR_GROUP_SCHED it counts only the caller.
static __always_inline __u32 count_runnable_threads(void) {
    const struct task_struct *task = bpf_get_current_task_btf();
    if (!bpf_core_field_exists(task->se.cfs_rq))
        return 1;
    const struct rq *queue = task->se.cfs_rq->rq;
    // nr_running includes the threads whose dequeue is delayed.
    return bpf_core_field_exists(queue->cfs.h_nr_runnable) ? queue->cfs.h_nr_runnable : queue->nr_running;
}

SEC("tp_btf/fuse_request_send")
int wake_worker(const struct fuse_req *const *arguments) {
    const struct fuse_req *request = arguments[0];
    __u32 zero = 0;
    struct dispatch_state *shared = bpf_map_lookup_elem(&state, &zero);
    if (!shared || !shared->is_enabled || shared->device != get_connection(request)->dev)
        return 0;
    __u32 opcode = request->in.h.opcode;
    if (opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR) // it is read with its caller's next request
        return 0;
    __u32 cpu = bpf_get_smp_processor_id();
    if (cpu >= MAX_CPU_COUNT || is_background(request)) {
        signal_ring(&reader_ring);
        return 0;
    }
    shared->callers[request->in.h.pid % OWNER_COUNT].cpu = cpu;
    __u32 *worker = &shared->workers[cpu].state;
    if (count_runnable_threads() > (*worker == WORKER_REPLYING ? 2U : 1U)) {
        signal_ring(&reader_ring);
        return 0;
    }
    if (__sync_val_compare_and_swap(worker, WORKER_REPLYING, WORKER_ASSIGNED) == WORKER_REPLYING)
        return 0;
    if (__sync_val_compare_and_swap(worker, WORKER_SLEEPING, WORKER_ASSIGNED) == WORKER_SLEEPING)
        signal_ring(bpf_map_lookup_elem(&worker_rings, &cpu));
    else
        signal_ring(&reader_ring);
    return 0;
}
