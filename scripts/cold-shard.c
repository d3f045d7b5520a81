/* A disk for each node, preloaded by scripts/cold-shard. It serves 16 requests at once, each in 1 ms, and moves 250 MB/s
 * in all. Tables have no page cache, so each read of one is a request, as is each sync and each direct write. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { LANES = 16, LATENCY = 1000000 * SLOWER, NANOS_A_BYTE = 4 * SLOWER };

/* The file $COLD_DISKS/NODE, which a node shares with its worker and with the script. */
static struct disk {
  long on, reads, bytes_read, reads_of_loops, busy_until, lanes[LANES];
} *disk;

static __thread long blocks_read;

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static int is_modelled(int fd, const char *ending) {
  char link[40], path[900], name[1200], *node;
  if (disk && !disk->on) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  long length = readlink(link, path, sizeof path - 1);
  path[length < 0 ? 0 : length] = 0;
  if (!(node = strstr(path, "/data/")) || !strstr(node, ending)) return 0;
  if (!disk) {
    snprintf(name, sizeof name, "%s/%.*s", getenv("COLD_DISKS"), (int) strcspn(node + 6, "/"), node + 6);
    int file = open(name, O_RDWR | O_CREAT, 0600);
    if (file < 0 || ftruncate(file, sizeof *disk)) abort();
    disk = mmap(0, sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
  }
  return disk->on;
}

/* Takes the next turn of something that is busy until then, and returns its end. */
static long book(long *until, long from, long nanos) {
  long before = *until, end;
  do end = (before > from ? before : from) + nanos;
  while (!__atomic_compare_exchange_n(until, &before, end, 0, __ATOMIC_RELAXED, __ATOMIC_RELAXED));
  return end;
}

static void request(long start, long bytes) {
  long *lane = disk->lanes;
  for (int i = 1; i < LANES; i++) lane = disk->lanes[i] < *lane ? disk->lanes + i : lane;
  long moved = book(&disk->busy_until, start, NANOS_A_BYTE * bytes), served = book(lane, start, LATENCY);
  long end = (moved > served ? moved : served) - prctl(PR_GET_TIMERSLACK);
  struct timespec time = {end / 1000000000, end % 1000000000};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, 0) == EINTR);
}

static long after_read(int fd, long start, long bytes) {
  if (bytes > 0 && is_modelled(fd, ".sst")) {
    char thread[16];
    prctl(PR_GET_NAME, thread);
    __atomic_add_fetch(&disk->reads, 1, __ATOMIC_RELAXED);
    __atomic_add_fetch(&disk->bytes_read, bytes, __ATOMIC_RELAXED);
    __atomic_add_fetch(&disk->reads_of_loops, !strncmp(thread, "shard-", 6), __ATOMIC_RELAXED);
    blocks_read++;
    request(start, bytes);
  }
  return bytes;
}

/* A write to the page cache does not wait, but its bytes go ahead of later requests. */
static long after_write(int fd, long bytes) {
  if (bytes >= 4096 && is_modelled(fd, "")) {
    if (fcntl(fd, F_GETFL) & O_DIRECT) request(now(), bytes);
    else book(&disk->busy_until, now(), NANOS_A_BYTE * bytes);
  }
  return bytes;
}

static int after_sync(int fd, int result) {
  if (!result && is_modelled(fd, "")) request(now(), 4096);
  return result;
}

ssize_t pread(int fd, void *to, size_t size, off_t at) {
  long start = now();
  return after_read(fd, start, syscall(SYS_pread64, fd, to, size, at));
}
ssize_t pread64(int fd, void *to, size_t size, off_t at) { return pread(fd, to, size, at); }
ssize_t read(int fd, void *to, size_t size) {
  long start = now(), bytes = syscall(SYS_read, fd, to, size);
  return bytes < 32768 ? bytes : after_read(fd, start, bytes);
}
ssize_t write(int fd, const void *from, size_t size) { return after_write(fd, syscall(SYS_write, fd, from, size)); }
ssize_t pwrite(int fd, const void *from, size_t size, off_t at) { return after_write(fd, syscall(SYS_pwrite64, fd, from, size, at)); }
ssize_t pwrite64(int fd, const void *from, size_t size, off_t at) { return pwrite(fd, from, size, at); }
int fsync(int fd) { return after_sync(fd, syscall(SYS_fsync, fd)); }
int fdatasync(int fd) { return after_sync(fd, syscall(SYS_fdatasync, fd)); }
int sync_file_range(int fd, off64_t at, off64_t size, unsigned flags) {
  return after_sync(fd, syscall(SYS_sync_file_range, fd, at, size, flags));
}

/* The kernel counts a thread's reads from a real disk. Java looks the call up by name, past any preloading. */
static int usage(int who, struct rusage *used) {
  int result = syscall(SYS_getrusage, who, used);
  used->ru_inblock += blocks_read;
  return result;
}
void *dlsym(void *library, const char *name) {
  static void *(*real)(void *, const char *);
  if (!real) real = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  return strcmp(name, "getrusage") ? real(library, name) : usage;
}
