/* Preloaded into the lab's relays, so that a `clock` fault can move one process's wall clock
 * without root and without the relay's help. Monotonic clocks are left alone, as in a real jump. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const int64_t unmoved = 0;

/* Seconds, in a file that the lab rewrites while the relay runs. */
static const volatile int64_t *offset = &unmoved;

__attribute__((constructor)) static void map_offset(void) {
    const char *path = getenv("MESHLINE_LAB_CLOCK");
    int file = path ? open(path, O_RDONLY) : -1;
    if (file < 0) return;
    void *page = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
    if (page != MAP_FAILED) offset = page;
    close(file);
}

/* Looked up at first use, since another library's constructor may run before ours. */
#define REAL(name) \
    ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

static void shift(struct timespec *time) {
    time->tv_sec += *offset;
    if (time->tv_sec < 0) time->tv_sec = 0; /* The kernel refuses to be set earlier. */
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = REAL(clock_gettime)(clock, time);
    if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) shift(time);
    return failed;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
    struct timespec now;
    (void)zone;
    if (clock_gettime(CLOCK_REALTIME, &now)) return -1;
    *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *copy) {
    struct timespec now;
    if (clock_gettime(CLOCK_REALTIME, &now)) return -1;
    if (copy) *copy = now.tv_sec;
    return now.tv_sec;
}

/* The kernel stamps arriving datagrams with the wall clock too. */
static void shift_stamp(struct msghdr *message) {
    for (struct cmsghdr *note = CMSG_FIRSTHDR(message); note; note = CMSG_NXTHDR(message, note))
        if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS)
            shift((struct timespec *)CMSG_DATA(note));
}

int recvmmsg(int socket, struct mmsghdr *messages, unsigned room, int flags, struct timespec *timeout) {
    int count = REAL(recvmmsg)(socket, messages, room, flags, timeout);
    for (int i = 0; *offset && i < count; i++) shift_stamp(&messages[i].msg_hdr);
    return count;
}
