// An app on the C library, for `library_chaos.py`: app CREDENTIAL STATE WINDOW TAG RUN
// It sends audio, video and messages from three threads, and prints what happens. SIGUSR1 hangs up. SIGUSR2 frees the call and joins again.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "meshline.h"

typedef struct { uint64_t tag, id, made, len; } Head;
static MeshlineCall *call;
static uint64_t tag, next_id;
static atomic_int stops, hangs_up, rejoins;

static uint64_t now(void) {
  struct timespec it;
  clock_gettime(CLOCK_MONOTONIC, &it);
  return it.tv_sec * 1000000ull + it.tv_nsec / 1000;
}

static void fill(uint8_t *data, Head head) {
  for (size_t at = 0; at < head.len; at++) data[at] = head.id + at * 7;
  memcpy(data, &head, sizeof head);
}

static int is_whole(const uint8_t *data, size_t len, Head *head) {
  if (len < sizeof *head) return 0;
  memcpy(head, data, sizeof *head);
  for (size_t at = sizeof *head; at < len; at++)
    if (data[at] != (uint8_t)(head->id + at * 7)) return 0;
  return head->len == len && head->tag == (tag ^ 1);
}

static void *talk(void *none) {
  static uint8_t data[20000];
  for (int beat = 0; !stops; beat++, usleep(20000)) {
    int is_video = beat % 10 == 0;
    uint32_t age = rand() % 8 ? 0 : rand() % 500000;
    fill(data, (Head){tag, next_id++, now() - age, 80});
    meshline_send_media_aged(call, MESHLINE_STREAM_AUDIO, data, 80, age);
    if (!is_video) continue;
    size_t len = 32 + rand() % 9000;
    fill(data, (Head){tag, next_id++, now(), len});
    meshline_send_media(call, MESHLINE_STREAM_VIDEO, data, len);
  }
  return none;
}

static void *hear(void *none) {
  MeshlinePacket packet;
  Head head;
  while (!stops) {
    uint64_t asked = now();
    MeshlineStatus status = meshline_next_media(call, 20, &packet);
    if (status == MESHLINE_STATUS_ENDED) break;
    if (status != MESHLINE_STATUS_OK) continue;
    if (!is_whole(packet.data, packet.len, &head)) dprintf(1, "wrong media\n");
    else dprintf(1, "media %lu %ld %lu\n", head.id, (long)(asked - head.made), now());
    if (rand() % 300 == 0) usleep(rand() % 600000);
  }
  return none;
}

static void *write_messages(void *none) {
  static uint8_t data[16384];
  for (uint64_t seq = meshline_sent_before(call), given; !stops; usleep(rand() % 100000)) {
    size_t len = 32 + (rand() % 30 ? rand() % 200 : rand() % 16000);
    fill(data, (Head){tag, seq + 1, 0, len});
    if (meshline_send_message(call, data, len, &given) == MESHLINE_STATUS_OK && given != ++seq) dprintf(1, "wrong number\n");
  }
  return none;
}

static void note(int signal) { *(signal == SIGUSR1 ? &hangs_up : &rejoins) = 1; }

int main(int count, char **words) {
  if (count != 6) return 2;
  tag = atoll(words[4]), next_id = atoll(words[5]) << 32;
  srand(getpid()), signal(SIGUSR1, note), signal(SIGUSR2, note);
  for (int is_over = 0; !is_over; meshline_free(call)) {
    if (!(call = meshline_join_with_window(words[1], words[2], 1000, atoi(words[3])))) return dprintf(1, "wrong join: %s\n", meshline_last_error()), 2;
    dprintf(1, "acked %lu\n", meshline_acked_before(call));
    pthread_t threads[3];
    void *(*work[])(void *) = {talk, hear, write_messages};
    stops = rejoins = 0;
    for (int at = 0; at < 3; at++) pthread_create(threads + at, NULL, work[at], NULL);
    while (!is_over && !rejoins) {
      MeshlineEvent event;
      Head head = {0};
      if (hangs_up) meshline_hang_up(call);
      if (meshline_next_event(call, rand() % 20, &event) != MESHLINE_STATUS_OK) continue;
      if (event.kind == MESHLINE_EVENT_KIND_ACKED) dprintf(1, "acked %lu\n", event.number);
      if (event.kind == MESHLINE_EVENT_KIND_ERROR || event.kind == MESHLINE_EVENT_KIND_REFUSED) dprintf(1, "error %s\n", event.text);
      if (event.kind == MESHLINE_EVENT_KIND_MESSAGE) {
        if (!is_whole(event.data, event.len, &head) || head.id != event.number) dprintf(1, "wrong message\n");
        dprintf(1, "message %lu %d\n", event.number, meshline_may_be_repeat(call));
        usleep(rand() % 50 ? 0 : rand() % 500000);
      }
      if ((is_over = event.kind == MESHLINE_EVENT_KIND_ENDED)) dprintf(1, "ended %d %d\n", meshline_summary(call).reason, meshline_summary(call).settled);
    }
    stops = 1;
    for (int at = 0; at < 3; at++) pthread_join(threads[at], NULL);
  }
}
