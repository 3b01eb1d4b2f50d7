// Usage: racefree DIRECTORY
// Has no data race, provided that ThreadSanitizer sees each descriptor's open and close.
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

static int message;

static int open_file(int flags) {
    int fd = open("file", flags | O_CREAT, 0644);
    if (fd < 0)
        err(1, "open");
    return fd;
}

// Only the file orders this load after the main thread's store.
static void *receive_message(void *result) {
    for (ssize_t size = 0; size <= 0;) {
        int fd = open_file(O_RDONLY);
        size = read(fd, &(char){0}, 1);
        close(fd);
    }
    *(int *)result = message;
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 2 || chdir(arguments[1]) != 0)
        errx(1, "expected a directory");
    int fd = open_file(O_WRONLY | O_TRUNC), result = 0;
    pthread_t receiver;
    pthread_create(&receiver, NULL, receive_message, &result);
    message = 1;
    if (write(fd, "x", 1) != 1)
        err(1, "write");
    pthread_join(receiver, NULL);
    return result == 1 ? 0 : 1;
}
