#include "upcall.h"

#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define NAME_PREFIX "system.nelfs.1.v3."
#define REPLY_MAGIC 0x6e656c31

// Appends value in hexadecimal, and a dot. snprintf is not async-signal-safe.
static char *append_number(char *end, uint32_t value) {
    for (int shift = 28; shift >= 0; shift -= 4) {
        if (value >> shift != 0 || shift == 0)
            *end++ = "0123456789abcdef"[value >> shift & 15];
    }
    *end = '.';
    return end + 1;
}

size_t make_upcall(const struct location *location, struct request request, const char *path,
                   struct reply_header *reply, size_t reply_size) {
    char name[XATTR_NAME_MAX + 1] = NAME_PREFIX, base[BASE_BUFFER_SIZE];
    char *end = name + strlen(NAME_PREFIX);
    const uint32_t fields[] = {request.operation, request.flags, request.mode, location->base_id.device,
                               (uint32_t)location->base_id.mount_id};
    for (size_t index = 0; index < sizeof fields / sizeof *fields; index++)
        end = append_number(end, fields[index]);
    if (memccpy(end, path, '\0', sizeof name - (size_t)(end - name)) == NULL)
        return 0;
    long size = location->base_length > 0 || location->directory_fd == AT_FDCWD
                    ? syscall(SYS_getxattr, format_base(location, base), name, reply, reply_size)
                    : syscall(SYS_fgetxattr, location->directory_fd, name, reply, reply_size);
    if (size >= (long)sizeof *reply && reply->magic == REPLY_MAGIC)
        return (size_t)size;
    if (request.operation != OP_PROBE)
        skip_base(location);
    return 0;
}

int send_request(struct location *location, struct request request, struct reply_header *reply, size_t reply_size) {
    int saved_errno = errno;
    size_t size = 0;
    if (location->base_id.device == 0 && !identify_base(location))
        skip_base(location);
    else
        size = make_upcall(location, request, location->rest, reply, reply_size);
    errno = saved_errno;
    if (size == 0 || reply->error == DECLINED)
        return DECLINED;
    if (reply->error != 0) {
        errno = reply->error;
        return -1;
    }
    return (int)(size - sizeof *reply);
}

int call_with_ticket(long number, long first, long second, long third, long fourth, uint64_t ticket) {
    int saved_errno = errno;
    int result = (int)syscall(number, first, second, third, fourth, 0L, ticket);
    if (result >= 0)
        return result;
    // A failure may leave answers unused, so no later call may find the ticket in its register.
    syscall(SYS_getpid, 0L, 0L, 0L, 0L, 0L, 0L);
    if (errno != ESTALE)
        return result;
    // The kernel repeats a call only once after ESTALE, and a wrong prediction may have taken that.
    errno = saved_errno;
    return DECLINED;
}
