// SPDX-License-Identifier: MIT OR GPL-2.0-only

// wake_worker assigns each request of one process's busy FUSE connections to a free worker of the caller's
// CPU, and otherwise wakes one of the connection's readers. It affects only speed.

#include "request.h"

char program_license[] SEC("license") = "Dual MIT/GPL";

enum wakeup_limit { MAX_CPU_COUNT = 1024, WORKERS_PER_CPU = 3, CONNECTION_COUNT = 16, CALLER_COUNT = 1024 };

enum worker_state {
    WORKER_BUSY,     // or absent
    WORKER_SLEEPING, // on its ring
    WORKER_YIELDING, // it has replied, and runs again as soon as nothing else can
    WORKER_REPLYING, // on a shared CPU: it has the default policy, and the caller may preempt it
    WORKER_ASSIGNED, // a request has changed one of the previous three states to this
};

// The program writes the other fields after state, in the caller. They are complete once the request is queued.
struct worker {
    __u32 state; // enum worker_state
    __u32 thread_id;
    __u32 connection_index;
    __u32 is_cpu_shared; // a thread other than the caller was runnable, and had no idle policy
};

struct dispatch_state {
    __u32 devices[CONNECTION_COUNT]; // zero for an unused index
    __u32 defers_signals;            // send_deferred_signals is attached
    __u32 padding[15];
    struct {
        struct worker workers[WORKERS_PER_CPU];
        __u32 deferred_signals; // a bit for each connection's readers, and then for each of workers
        __u32 padding[3];
    } cpus[MAX_CPU_COUNT];
    // The CPU of each thread's latest request, by thread ID modulo CALLER_COUNT.
    __u16 caller_cpus[CALLER_COUNT];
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
    __uint(max_entries, 4096);
};

// The rings of the connections' readers precede those of the workers.
struct {
    __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
    __uint(max_entries, CONNECTION_COUNT + MAX_CPU_COUNT * WORKERS_PER_CPU);
    __type(key, __u32);
    __array(values, struct ring);
} rings SEC(".maps");

// These put the types into the object's BTF, for bpf2go and for the inner maps.
enum wakeup_limit unused_limit;
enum worker_state unused_worker_state;
struct ring unused_ring SEC(".maps");

// signal_ring sends an interrupt to the current CPU, which costs as much as a whole upcall in a virtual machine.
static __always_inline void signal_ring(__u32 index) {
    __u64 content = 0;
    void *ring = bpf_map_lookup_elem(&rings, &index);
    if (ring)
        bpf_ringbuf_output(ring, &content, sizeof content, BPF_RB_FORCE_WAKEUP);
}

static __always_inline __u32 get_ring_index(__u32 cpu, __u32 bit_index) {
    return bit_index < CONNECTION_COUNT ? bit_index : bit_index + cpu * WORKERS_PER_CPU;
}

// signal_before_sleep is for a caller that will sleep on cpu. bit_index is that of deferred_signals.
static __always_inline void signal_before_sleep(struct dispatch_state *shared, __u32 cpu, __u32 bit_index) {
    if (shared->defers_signals)
        __sync_fetch_and_or(&shared->cpus[cpu].deferred_signals, 1U << bit_index);
    else
        signal_ring(get_ring_index(cpu, bit_index));
}

// is_cpu_shared reports whether the current CPU has more than own_count runnable threads without the idle policy.
// Without CONFIG_FAIR_GROUP_SCHED it cannot reach the run queue.
static __always_inline __u32 is_cpu_shared(__u32 own_count) {
    const struct task_struct *task = bpf_get_current_task_btf();
    if (!bpf_core_field_exists(task->se.cfs_rq))
        return 1;
    const struct cfs_rq *queue = &task->se.cfs_rq->rq->cfs;
    // The updates of Linux 6.12 have renamed these fields one by one.
    const struct cfs_rq___6_12 *old_queue = (const void *)queue;
    __u32 idle_count = bpf_core_field_exists(queue->h_nr_idle) ? queue->h_nr_idle : old_queue->idle_h_nr_running;
    if (bpf_core_field_exists(queue->h_nr_runnable))
        return queue->h_nr_runnable > idle_count + own_count;
    __u32 delayed_count = bpf_core_field_exists(old_queue->h_nr_delayed) ? old_queue->h_nr_delayed : 0;
    return !bpf_core_field_exists(old_queue->h_nr_running) ||
           old_queue->h_nr_running > idle_count + delayed_count + own_count;
}

// claim_worker returns the index of a worker that had expected_state, or WORKERS_PER_CPU.
static __always_inline __u32 claim_worker(struct worker *workers, __u32 expected_state) {
    __u32 index = 0;
#pragma unroll
    for (; index < WORKERS_PER_CPU; index++) {
        if (workers[index].state == expected_state &&
            __sync_val_compare_and_swap(&workers[index].state, expected_state, WORKER_ASSIGNED) == expected_state)
            break;
    }
    return index;
}

SEC("tp_btf/fuse_request_send")
int wake_worker(const struct fuse_req *const *arguments) {
    const struct fuse_req *request = arguments[0];
    __u32 zero = 0, device = get_connection(request)->dev, opcode = request->in.h.opcode;
    struct dispatch_state *shared = bpf_map_lookup_elem(&state, &zero);
    if (!shared || opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR) // it is read with the next request
        return 0;
    __u32 connection_index = 0;
    while (connection_index < CONNECTION_COUNT && shared->devices[connection_index] != device)
        connection_index++;
    if (connection_index == CONNECTION_COUNT)
        return 0;
    __u32 cpu = bpf_get_smp_processor_id(), thread_id = request->in.h.pid;
    if (cpu >= MAX_CPU_COUNT || thread_id == 0 || is_background(request)) {
        signal_ring(connection_index);
        return 0;
    }
    if (shared->caller_cpus[thread_id % CALLER_COUNT] != cpu) // callers share its cache lines
        shared->caller_cpus[thread_id % CALLER_COUNT] = (__u16)cpu;

    struct worker *workers = shared->cpus[cpu].workers;
    __u32 index = claim_worker(workers, WORKER_REPLYING);
    __u32 is_shared = is_cpu_shared(index < WORKERS_PER_CPU ? 2 : 1);
    // A yielding worker has the idle policy, and would wait for the other thread.
    if (index == WORKERS_PER_CPU && !is_shared)
        index = claim_worker(workers, WORKER_YIELDING);
    int is_sleeping = index == WORKERS_PER_CPU;
    if (is_sleeping)
        index = claim_worker(workers, WORKER_SLEEPING);
    if (index >= WORKERS_PER_CPU) {
        signal_before_sleep(shared, cpu, connection_index);
        return 0;
    }
    workers[index].thread_id = thread_id;
    workers[index].connection_index = connection_index;
    workers[index].is_cpu_shared = is_shared;
    if (is_sleeping)
        signal_before_sleep(shared, cpu, CONNECTION_COUNT + index);
    return 0;
}

// Since Linux 6.18, fuse_request_send runs under the lock of the connection's queue. An interrupt there would delay
// the requests of all other CPUs. This runs at the caller's next entry into the scheduler.
SEC("raw_tp/sched_entry_tp")
int send_deferred_signals(void) {
    __u32 zero = 0, cpu = bpf_get_smp_processor_id();
    struct dispatch_state *shared = bpf_map_lookup_elem(&state, &zero);
    if (!shared || cpu >= MAX_CPU_COUNT || shared->cpus[cpu].deferred_signals == 0)
        return 0;
    __u32 signals = __sync_lock_test_and_set(&shared->cpus[cpu].deferred_signals, 0);
    for (__u32 bit_index = 0; bit_index < CONNECTION_COUNT + WORKERS_PER_CPU; bit_index++) {
        if (signals == 0)
            break;
        if (signals & 1)
            signal_ring(get_ring_index(cpu, bit_index));
        signals >>= 1;
    }
    return 0;
}
