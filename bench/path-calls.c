// Times path calls made through the C library, so that libnelfs.so applies, and checks every answer.
//
//   path-calls DIRECTORY CASE...
//
// Prints the mean microseconds per operation of each CASE on one line. The files stay in a new
// subdirectory of DIRECTORY. docs/job-benchmarks.md describes the cases.
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <math.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REQUIRE(condition) ((condition) ? (void)0 : err(1, "line %d: %s is false", __LINE__, #condition))

enum { FILE_COUNT = 64, FILE_SIZE = 64 << 10, SEARCH_COUNT = 8, THREAD_COUNT = 32, MUTATION_COUNT = 50 };
static const double DURATION_SECONDS = 0.4;

// File i exists only in search directory i % SEARCH_COUNT. Each path has 8 components below DIRECTORY.
static char paths[FILE_COUNT][SEARCH_COUNT][PATH_MAX];
static char contents[FILE_COUNT][FILE_SIZE];
static int sockets[2];

typedef void operation(int index);

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static const char *get_existing_path(int index) { return paths[index][index % SEARCH_COUNT]; }
static const char *get_missing_path(int index) { return paths[index][(index + 1) % SEARCH_COUNT]; }

static void create_files(const char *directory) {
  char parent[PATH_MAX / 2];
  int length = snprintf(parent, sizeof parent, "%s/calls-XXXXXX", directory);
  REQUIRE(length < PATH_MAX / 4 && mkdtemp(parent));
  for (int depth = 2; depth <= 6; depth++) {
    length += sprintf(parent + length, "/%lx", random());
    REQUIRE(mkdir(parent, 0755) == 0);
  }
  for (int search = 0; search < SEARCH_COUNT; search++) {
    sprintf(parent + length, "/search%d", search);
    REQUIRE(mkdir(parent, 0755) == 0);
    for (int index = 0; index < FILE_COUNT; index++) sprintf(paths[index][search], "%s/file%d", parent, index);
  }
  for (int index = 0; index < FILE_COUNT; index++) {
    arc4random_buf(contents[index], FILE_SIZE);
    int file = creat(get_existing_path(index), 0644);
    REQUIRE(write(file, contents[index], FILE_SIZE) == FILE_SIZE && close(file) == 0);
  }
}

static void stat_existing(int index) {
  struct stat status;
  REQUIRE(stat(get_existing_path(index), &status) == 0 && status.st_size == FILE_SIZE);
}

static void stat_missing(int index) {
  struct stat status;
  REQUIRE(stat(get_missing_path(index), &status) == -1 && errno == ENOENT);
}

static void open_missing(int index) { REQUIRE(open(get_missing_path(index), O_RDONLY) == -1 && errno == ENOENT); }
static void open_existing(int index) { REQUIRE(close(open(get_existing_path(index), O_RDONLY)) == 0); }
static void access_existing(int index) { REQUIRE(access(get_existing_path(index), R_OK) == 0); }

// One step of a renderer's loop, without the rendering: search for an asset, then read it.
static void load_asset(int index) {
  int search = 0;
  while (access(paths[index][search], R_OK) != 0) REQUIRE(errno == ENOENT && ++search < SEARCH_COUNT);
  char buffer[FILE_SIZE];
  int file = open(paths[index][search], O_RDONLY);
  REQUIRE(read(file, buffer, FILE_SIZE) == FILE_SIZE && close(file) == 0);
  REQUIRE(memcmp(buffer, contents[index], FILE_SIZE) == 0);
}

// Each mutation fails unless the previous case took effect, so they must run in this order.
static const char *get_new_path(int index) { return paths[index][(index + 2) % SEARCH_COUNT]; }
static const char *get_renamed_path(int index) { return paths[index][(index + 3) % SEARCH_COUNT]; }
static void create_file(int index) { REQUIRE(close(open(get_new_path(index), O_CREAT | O_EXCL | O_WRONLY, 0644)) == 0); }
static void rename_file(int index) { REQUIRE(rename(get_new_path(index), get_renamed_path(index)) == 0); }
static void unlink_file(int index) { REQUIRE(unlink(get_renamed_path(index)) == 0); }
static void create_directory(int index) { REQUIRE(mkdir(get_renamed_path(index), 0755) == 0); }

static void *echo_bytes(void *unused) {
  char byte;
  while (read(sockets[1], &byte, 1) == 1) REQUIRE(write(sockets[1], &byte, 1) == 1);
  return unused;
}

static void start_echo_server(void) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  struct sockaddr *generic = (struct sockaddr *)&address;
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  REQUIRE(bind(listener, generic, size) == 0 && listen(listener, 1) == 0 && getsockname(listener, generic, &size) == 0);
  sockets[0] = socket(AF_INET, SOCK_STREAM, 0);
  REQUIRE(connect(sockets[0], generic, size) == 0 && (sockets[1] = accept(listener, NULL, NULL)) >= 0);
  pthread_t thread;
  REQUIRE(pthread_create(&thread, NULL, echo_bytes, NULL) == 0);
}

static void exchange_byte(int index) {
  char byte = (char)index;
  REQUIRE(write(sockets[0], &byte, 1) == 1 && read(sockets[0], &byte, 1) == 1 && byte == index);
}

struct worker {
  pthread_t thread;
  operation *run;
  unsigned seed;
  double call_count;
};

static void *repeat_operation(void *argument) {
  struct worker *worker = argument;
  unsigned seed = worker->seed;
  long call_count = 0;
  for (double deadline = get_seconds() + DURATION_SECONDS; get_seconds() < deadline; call_count++) {
    // A log-uniform rank approximates Zipf popularity. The stride spreads popular files over the search directories.
    int rank = (int)pow(FILE_COUNT + 1, rand_r(&seed) / (RAND_MAX + 1.0));
    worker->run(rank * 3 % FILE_COUNT);
  }
  worker->call_count = (double)call_count;
  return NULL;
}

// Returns the number of calls. A thread_count of 0 runs a mutation once for each of MUTATION_COUNT names.
static double run_case(operation *run, int thread_count) {
  if (thread_count == 0) {
    for (int index = 0; index < MUTATION_COUNT; index++) run(index);
    return MUTATION_COUNT;
  }
  struct worker workers[THREAD_COUNT];
  for (int index = 0; index < thread_count; index++) {
    workers[index] = (struct worker){.run = run, .seed = arc4random()};
    REQUIRE(pthread_create(&workers[index].thread, NULL, repeat_operation, &workers[index]) == 0);
  }
  double call_count = 0;
  for (int index = 0; index < thread_count; index++) {
    REQUIRE(pthread_join(workers[index].thread, NULL) == 0);
    call_count += workers[index].call_count;
  }
  return call_count;
}

static const struct benchmark_case {
  const char *name;
  operation *run;
  int thread_count;
} cases[] = {
    {"tcp", exchange_byte, 1},         {"stat", stat_existing, 1},       {"stat-missing", stat_missing, 1},
    {"open-missing", open_missing, 1}, {"access", access_existing, 1},   {"open", open_existing, 1},
    {"render", load_asset, 1},         {"create", create_file, 0},       {"rename", rename_file, 0},
    {"unlink", unlink_file, 0},        {"mkdir", create_directory, 0},   {"stat-parallel", stat_existing, THREAD_COUNT},
    {NULL, NULL, 0},
};

int main(int argc, char **argv) {
  if (argc < 3) errx(2, "usage: path-calls DIRECTORY CASE...");
  srandom(arc4random());
  create_files(argv[1]);
  start_echo_server();
  for (char **name = argv + 2; *name; name++) {
    const struct benchmark_case *selected = cases;
    while (selected->name && strcmp(selected->name, *name) != 0) selected++;
    if (!selected->name) errx(2, "unknown CASE %s", *name);
    double start = get_seconds();
    double call_count = run_case(selected->run, selected->thread_count);
    double microseconds = (get_seconds() - start) * 1e6 / call_count;
    printf("%.*f%c", microseconds < 10 ? 2 : 0, microseconds, name[1] ? ' ' : '\n');
  }
}
