// delay A B MS: makes two TAP devices, and joins them by a wire with this delay each way. Not every kernel has netem.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { ROOM = 16384 };

static struct {
  double due;
  int to, length;
  char bytes[1600];
} wire[ROOM];

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **words) {
  if (count != 4) return 2;
  struct pollfd ends[2];
  for (int end = 0; end < 2; end++) {
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
    strncpy(request.ifr_name, words[1 + end], IFNAMSIZ - 1);
    ends[end] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN, 0};
    if (ioctl(ends[end].fd, TUNSETIFF, &request)) return 1;
  }
  double delay = atof(words[3]) / 1e3;
  for (int head = 0, tail = 0;;) {
    double left = head == tail ? 0.1 : wire[head].due - now();
    ppoll(ends, 2, &(struct timespec){0, left > 0 ? left * 1e9 : 0}, NULL);
    for (int end = 0; end < 2; end++) {
      while ((tail + 1) % ROOM != head && (wire[tail].length = read(ends[end].fd, wire[tail].bytes, sizeof wire->bytes)) > 0) {
        wire[tail].due = now() + delay;
        wire[tail].to = ends[!end].fd;
        tail = (tail + 1) % ROOM;
      }
    }
    for (; head != tail && wire[head].due <= now(); head = (head + 1) % ROOM) {
      (void)!write(wire[head].to, wire[head].bytes, wire[head].length);
    }
  }
}
