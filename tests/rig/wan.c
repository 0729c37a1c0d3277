// A wide-area network on a TUN device: delay, random loss and a policer for each ordered pair of hosts, from a shared file.
// Relay n listens at 10.2.0.n and is listed at 10.1.0.n. Party k (host 55 + k) dials 10.1.k.n.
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
struct way { uint16_t ms, loss, kbps, spare; } *ways;
struct packet { struct packet *next; int n; uint8_t b[2000]; } *head[4096], *tail[4096];
double tokens[65536], filled[65536];
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
int main(int c, char **v) {
  struct ifreq r = {.ifr_flags = IFF_TUN | IFF_NO_PI}; strcpy(r.ifr_name, "wan");
  int t = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(t, TUNSETIFF, &r)) return 1;
  ways = mmap(0, 65536 * 8, PROT_READ, MAP_SHARED, open(v[1], O_RDONLY), 0);
  for (long tick = now();;) {
    struct pollfd p = {t, POLLIN}; struct timespec wait = {0, 500000}; ppoll(&p, 1, &wait, 0);
    for (int i = 0; i < 200; i++) {
      struct packet *k = malloc(sizeof *k); uint8_t *b = k->b;
      if ((k->n = read(t, b, 2000)) <= 0) { free(k); break; }
      if (b[0] != 0x45 || b[9] != 17) { free(k); continue; }
      int from, to, party = b[18];
      if (!party) from = b[15], to = b[19], b[13] = 1, b[17] = 2;
      else if (b[19] != 250) from = 55 + party, to = b[19], b[13] = 1, b[14] = party, b[15] = 250, b[17] = 2, b[18] = 0;
      else from = b[15], to = 55 + party, b[13] = 1, b[14] = party, b[17] = 2, b[18] = 255, b[19] = 1;
      int at = (from * 256 + to) & 65535; struct way w = ways[at]; double n = now(); int drop = rand() % 100 < w.loss;
      if (w.kbps && !drop) {
        tokens[at] += (n - filled[at]) * w.kbps / 8; filled[at] = n;
        if (tokens[at] > 4000 + w.kbps * 5) tokens[at] = 4000 + w.kbps * 5;
        if (!(drop = tokens[at] < k->n)) tokens[at] -= k->n;
      }
      if (drop) { free(k); continue; }
      b[10] = b[11] = b[26] = b[27] = 0; uint32_t s = 0;
      for (int j = 0; j < 20; j += 2) s += b[j] << 8 | b[j + 1];
      s = (s & 65535) + (s >> 16); s = ~(s + (s >> 16)); b[10] = s >> 8, b[11] = s;
      if (!w.ms) { write(t, b, k->n); free(k); continue; }
      int slot = ((long)n + w.ms + (w.spare && rand() % 4 == 0 ? rand() % w.spare : 0)) % 4096; k->next = 0;
      if (head[slot]) tail[slot]->next = k; else head[slot] = k;
      tail[slot] = k;
    }
    for (long n = now(); tick < n;) {
      int slot = ++tick % 4096;
      for (struct packet *k; (k = head[slot]); free(k)) write(t, k->b, k->n), head[slot] = k->next;
    }
  }
}
