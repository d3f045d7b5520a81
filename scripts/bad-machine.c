/* The network of scripts/bad-machine: MICROS LOSSES TUN...
 * Passes each packet, after a delay, to the tunnel that the last byte of its address counts to, from 1.
 * LOSSES is a file with two bytes for each: the percent that it loses of what it sends, and of what it receives. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MOST_TUNNELS = 64, MOST_PACKETS = 4096, MOST_BYTES = 9000, LAST_BYTE_OF_ADDRESS = 19, IP_VERSION = 4 };

static struct packet {
  long due;
  int to, length;
  unsigned char bytes[MOST_BYTES];
} packets[MOST_PACKETS];

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

int main(int count, char **words) {
  struct pollfd tunnels[MOST_TUNNELS];
  long delay = 1000 * atol(words[1]), first = 0, end = 0;
  volatile unsigned char *losses = mmap(0, 2 * MOST_TUNNELS, PROT_READ, MAP_SHARED, open(words[2], O_RDONLY), 0);
  count -= 3;
  for (int i = 0; i < count; i++) tunnels[i] = (struct pollfd){atoi(words[3 + i]), POLLIN};
  prctl(PR_SET_TIMERSLACK, 200000);
  for (;;) {
    long left = first < end ? packets[first % MOST_PACKETS].due - now() : delay;
    ppoll(tunnels, end - first < MOST_PACKETS ? count : 0, &(struct timespec){0, left > 0 ? left : 0}, 0);
    for (int from = 0; from < count && end - first < MOST_PACKETS; from++) {
      struct packet *next = &packets[end % MOST_PACKETS];
      if (!tunnels[from].revents || (next->length = read(tunnels[from].fd, next->bytes, MOST_BYTES)) <= 0) continue;
      next->to = next->bytes[LAST_BYTE_OF_ADDRESS] - 1;
      next->due = now() + delay;
      end += next->bytes[0] >> 4 == IP_VERSION && next->to >= 0 && next->to < count &&
             rand() % 100 >= losses[2 * from] && rand() % 100 >= losses[2 * next->to + 1];
    }
    for (struct packet *next; first < end && (next = &packets[first % MOST_PACKETS])->due <= now(); first++)
      write(tunnels[next->to].fd, next->bytes, next->length);
  }
}
