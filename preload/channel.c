#include "channel.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define CHANNEL_VERSION 2
#define MEMORY_SIZE 8192
#define UNATTESTED (-3) // the error of a request whose base needs OP_ATTEST_BASE
// A channel costs about as much as it saves in OPEN_COST requests, so a process opens one only
// after so many upcalls. After a refusal it makes REFUSAL_COST more.
#ifndef OPEN_COST
#define OPEN_COST 4
#endif
#define REFUSAL_COST 256
// A longer path may not fit in an upcall.
#define MAX_UPCALL_PATH_LENGTH 200
#define SLOT_COUNT 256
#define PROBE_COUNT 8
// A request changes no file. So if the mount is dead or slow, it is repeated as an upcall.
#define REPLY_TIMEOUT_SECONDS 1

enum state { IDLE, REQUESTED, AWAITED, CLOSED };

struct shared_memory {
    atomic_uint state;
    uint32_t cpu;
    uint32_t size; // of the path or reply in data
    atomic_uint spin_nanoseconds;
    uint32_t operation, flags, mode;
    int32_t mount_id;
    uint64_t node_id;
    char data[PATH_MAX + 64];
};

// A slot has the channel of one thread and volume. Only the thread that has set is_busy may change it.
struct slot {
    _Alignas(64) atomic_bool is_busy;
    _Atomic uintptr_t owner;
    _Atomic uint32_t device;
    struct shared_memory *memory; // NULL if the slot is free
};

// SLOT_COUNT slots, once a channel has been opened. A child of fork finds them zeroed, and has no channel's memory.
static struct slot *_Atomic slots;
static atomic_int upcall_credit;
static atomic_uint started_fork_count = 1, finished_fork_count;

static void start_fork(void) { started_fork_count++; }
static void finish_fork(void) { finished_fork_count++; }

static void start_child(void) {
    finished_fork_count = started_fork_count;
    upcall_credit = 0;
}

void initialize_channels(void) {
    if (pthread_atfork(start_fork, finish_fork, start_child) == 0)
        finish_fork();
}

// Returns a number that no other live thread in this address space has, or zero in a child of
// vfork or clone. Such a child shares thread-local storage, and in another PID namespace
// even a thread ID, with a thread whose credentials it may not have.
static uintptr_t identify_thread(void) {
    uintptr_t head = 0;
    size_t size;
    syscall(SYS_get_robust_list, 0, &head, &size);
    return head;
}

static bool lock_slot(struct slot *slot) { return !atomic_exchange(&slot->is_busy, true); }
static void unlock_slot(struct slot *slot) { atomic_store_explicit(&slot->is_busy, false, memory_order_release); }

static void free_slot(struct slot *slot) {
    if (slot->memory != NULL)
        munmap(slot->memory, MEMORY_SIZE);
    slot->memory = NULL;
    slot->owner = 0;
}

static struct slot *get_slot(uintptr_t owner, uint32_t device, size_t probe) {
    return &slots[(((owner + device) * 0x9e3779b97f4a7c15 >> 56) + probe) % SLOT_COUNT];
}

// Returns the locked slot of owner's channel, or NULL.
static struct slot *find_slot(uintptr_t owner, uint32_t device) {
    for (size_t probe = 0; slots != NULL && probe < PROBE_COUNT; probe++) {
        struct slot *slot = get_slot(owner, device, probe);
        if (slot->owner != owner || slot->device != device || !lock_slot(slot))
            continue;
        if (atomic_load(&slot->owner) == owner)
            return slot;
        unlock_slot(slot);
    }
    return NULL;
}

static bool allocate_slots(void) {
    if (slots != NULL)
        return true;
    size_t size = SLOT_COUNT * sizeof(struct slot);
    struct slot *table = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *none = NULL;
    if (table == MAP_FAILED)
        return false;
    if (madvise(table, size, MADV_WIPEONFORK) == 0 && atomic_compare_exchange_strong(&slots, &none, table))
        return true;
    munmap(table, size);
    return none != NULL;
}

// Returns a locked, free slot, or NULL. The mount soon closes the channel of a thread that has ended.
static struct slot *reserve_slot(uintptr_t owner, uint32_t device) {
    for (size_t probe = 0; allocate_slots() && probe < PROBE_COUNT; probe++) {
        struct slot *slot = get_slot(owner, device, probe);
        if (!lock_slot(slot))
            continue;
        if (slot->memory == NULL || slot->memory->state == CLOSED) {
            free_slot(slot);
            return slot;
        }
        unlock_slot(slot);
    }
    return NULL;
}

// Returns memory that the mount serves, or NULL. The mount sets its size, since RLIMIT_FSIZE applies here.
static struct shared_memory *share_memory(const struct location *location) {
    unsigned fork_count = finished_fork_count;
    int fd = memfd_create("nelfs", MFD_CLOEXEC | MFD_ALLOW_SEALING);
    if (fd < 0)
        return NULL;
    struct request request = {.operation = OP_OPEN_CHANNEL, .flags = CHANNEL_VERSION, .mode = (uint32_t)fd};
    struct reply_header reply;
    void *memory = mmap(NULL, MEMORY_SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    // A child of a concurrent fork would keep this thread's privileges after dropping its own.
    bool has_reply = memory != MAP_FAILED && madvise(memory, MEMORY_SIZE, MADV_DONTFORK) == 0 &&
                     started_fork_count == fork_count && make_upcall(location, request, "", &reply, sizeof reply) != 0;
    bool is_open = has_reply && reply.error == 0;
    if (has_reply && !is_open)
        upcall_credit = -REFUSAL_COST;
    syscall(SYS_close, fd);
    if (!is_open && memory != MAP_FAILED)
        munmap(memory, MEMORY_SIZE);
    return is_open ? memory : NULL;
}

// Returns the locked slot of a new channel, or NULL.
static struct slot *open_channel(uintptr_t owner, const struct location *location) {
    if (++upcall_credit <= (strlen(location->rest) > MAX_UPCALL_PATH_LENGTH ? 0 : OPEN_COST))
        return NULL;
    upcall_credit = 0;
    struct slot *slot = reserve_slot(owner, location->base_id.device);
    if (slot == NULL)
        return NULL;
    slot->memory = share_memory(location);
    if (slot->memory == NULL) {
        unlock_slot(slot);
        return NULL;
    }
    slot->device = location->base_id.device;
    slot->owner = owner;
    return slot;
}

static int64_t read_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

// Normally the mount's thread runs on this CPU.
static bool wait_for_reply(struct shared_memory *memory) {
    int64_t deadline = read_clock() + memory->spin_nanoseconds;
    while (memory->state == REQUESTED && read_clock() < deadline)
        sched_yield();
    unsigned expected = REQUESTED;
    atomic_compare_exchange_strong(&memory->state, &expected, AWAITED);
    const struct timespec timeout = {.tv_sec = REPLY_TIMEOUT_SECONDS};
    while (memory->state == AWAITED) {
        if (syscall(SYS_futex, &memory->state, FUTEX_WAIT, AWAITED, &timeout) != 0 && errno != EINTR)
            break;
    }
    return memory->state == IDLE;
}

// Returns the size of the reply. Without one it frees the slot, and returns zero.
static size_t exchange_messages(struct slot *slot, const struct location *location, struct request request,
                                struct reply_header *reply, size_t reply_size) {
    struct shared_memory *memory = slot->memory;
    memory->cpu = (uint32_t)sched_getcpu();
    memory->operation = request.operation;
    memory->flags = request.flags;
    memory->mode = request.mode;
    memory->mount_id = location->base_id.mount_id;
    memory->node_id = location->base_id.node_id;
    memory->size = (uint32_t)strnlen(location->rest, PATH_MAX);
    memcpy(memory->data, location->rest, memory->size);
    unsigned expected = IDLE;
    if (!atomic_compare_exchange_strong(&memory->state, &expected, REQUESTED) ||
        syscall(SYS_futex, &memory->state, FUTEX_WAKE, 1) < 0 || !wait_for_reply(memory) || memory->size > reply_size) {
        memory->state = CLOSED;
        free_slot(slot);
        return 0;
    }
    size_t size = MIN(memory->size, reply_size);
    memcpy(reply, memory->data, size);
    return size;
}

// Shows the mount that this thread can reach the location's base.
static bool attest_base(struct slot *slot, const struct location *location) {
    char base[BASE_BUFFER_SIZE];
    long fd = syscall(SYS_openat, location->directory_fd, format_base(location, base), O_PATH | O_CLOEXEC);
    if (fd < 0)
        return false;
    struct request request = {.operation = OP_ATTEST_BASE, .mode = (uint32_t)fd};
    struct reply_header reply;
    bool is_attested = exchange_messages(slot, location, request, &reply, sizeof reply) != 0 && reply.error == 0;
    syscall(SYS_close, fd);
    return is_attested;
}

// As in a system call, no signal handler runs during a request: it might fork or jump away.
// A signal that the thread causes itself would kill the process if it were blocked.
static void block_signals(sigset_t *saved) {
    sigset_t blocked;
    sigfillset(&blocked);
    sigdelset(&blocked, SIGSYS);
    sigdelset(&blocked, SIGSEGV);
    sigdelset(&blocked, SIGBUS);
    sigdelset(&blocked, SIGTRAP);
    pthread_sigmask(SIG_BLOCK, &blocked, saved);
}

// Sends request on the channel in slot, which may be NULL, and unlocks it.
static size_t use_slot(struct slot *slot, const struct location *location, struct request request,
                       struct reply_header *reply, size_t reply_size) {
    if (slot == NULL)
        return 0;
    size_t size = exchange_messages(slot, location, request, reply, reply_size);
    if (size != 0 && reply->error == UNATTESTED && attest_base(slot, location))
        size = exchange_messages(slot, location, request, reply, reply_size);
    unlock_slot(slot);
    return size;
}

size_t send_on_channel(const struct location *location, struct request request, struct reply_header *reply,
                       size_t reply_size) {
    uintptr_t owner = location->base_id.node_id == 0 ? 0 : identify_thread();
    if (owner == 0)
        return 0;
    sigset_t saved_signals;
    block_signals(&saved_signals);
    errno = 0;
    size_t size = use_slot(find_slot(owner, location->base_id.device), location, request, reply, reply_size);
    if (size == 0 && errno != ETIMEDOUT)
        size = use_slot(open_channel(owner, location), location, request, reply, reply_size);
    pthread_sigmask(SIG_SETMASK, &saved_signals, NULL);
    return size != 0 && reply->error == UNATTESTED ? 0 : size;
}

void close_channels(void) {
    int saved_errno = errno;
    int64_t deadline = slots == NULL ? 0 : read_clock() + REPLY_TIMEOUT_SECONDS * 1000000000;
    for (size_t index = 0; deadline != 0 && index < SLOT_COUNT; index++) {
        struct slot *slot = &slots[index];
        // A child of vfork sees its parent's slots.
        if (slot->owner == 0 || identify_thread() == 0 || read_clock() > deadline || !lock_slot(slot))
            continue;
        struct reply_header reply;
        if (slot->memory != NULL)
            exchange_messages(slot, &(struct location){.rest = ""}, (struct request){.operation = OP_CLOSE_CHANNEL},
                              &reply, sizeof reply);
        unlock_slot(slot);
    }
    errno = saved_errno;
}
