// Delay, loss and jitter for each ordered pair of hosts of one /24, from a shared file. It changes no packet, so TCP passes too.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
struct way { uint16_t ms, loss, jitter, spare; } *ways;
struct packet { struct packet *next; int n; uint8_t b[2100]; } *head[4096], *tail[4096];
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000 + t.tv_nsec / 1000000; }
int main(int c, char **v) {
  struct ifreq r = {.ifr_flags = IFF_TUN | IFF_NO_PI}; strcpy(r.ifr_name, "wan");
  int t = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(t, TUNSETIFF, &r)) return 1;
  ways = mmap(0, 65536 * 8, PROT_READ, MAP_SHARED, open(v[1], O_RDONLY), 0);
  for (long tick = now();;) {
    struct pollfd p = {t, POLLIN}; poll(&p, 1, 1);
    for (int i = 0; i < 200; i++) {
      struct packet *k = malloc(sizeof *k);
      if ((k->n = read(t, k->b, sizeof k->b)) <= 0) { free(k); break; }
      struct way w = ways[k->b[15] * 256 + k->b[19]];
      if (k->b[0] != 0x45 || rand() % 100 < w.loss) { free(k); continue; }
      if (!w.ms) { write(t, k->b, k->n); free(k); continue; }
      int slot = (now() + w.ms + (w.jitter && rand() % 4 == 0 ? rand() % w.jitter : 0)) % 4096; k->next = 0;
      if (head[slot]) tail[slot]->next = k; else head[slot] = k;
      tail[slot] = k;
    }
    for (long n = now(); tick < n;) {
      int slot = ++tick % 4096;
      for (struct packet *k; (k = head[slot]); free(k)) write(t, k->b, k->n), head[slot] = k->next;
    }
  }
}
