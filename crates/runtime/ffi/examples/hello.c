// Joins a call, says hello, exchanges audio until it has heard a second of it, and says goodbye.
//
//     cargo build --release -p meshline-ffi
//     cc crates/runtime/ffi/examples/hello.c -Icrates/runtime/ffi/include target/release/libmeshline_ffi.a -lm -o hello
//     ./hello "$(cat a.json)" & ./hello "$(cat b.json)"

#include <stdio.h>
#include <string.h>

#include "meshline.h"

enum { FRAME_MS = 20, FRAMES_TO_HEAR = 50, WINDOW = 256 };

static void say(MeshlineCall *call, const char *text) {
    if (meshline_send_message(call, (const uint8_t *)text, strlen(text), NULL) != MESHLINE_STATUS_OK)
        fprintf(stderr, "could not say %s\n", text);
}

// Prints an event, and returns whether it is the other party's goodbye.
static bool show(MeshlineCall *call, const MeshlineEvent *event) {
    switch (event->kind) {
    case MESHLINE_EVENT_KIND_ADMITTED: printf("admitted at %s\n", event->text); break;
    case MESHLINE_EVENT_KIND_REFUSED: printf("refused: %s\n", event->text); break;
    case MESHLINE_EVENT_KIND_RATE: printf("send %d kbit/s of video (%s)\n", (int)event->number, event->text); break;
    case MESHLINE_EVENT_KIND_INTERRUPTED: printf("interrupted: %s\n", event->text); break;
    case MESHLINE_EVENT_KIND_ERROR: fprintf(stderr, "%s\n", event->text); break;
    case MESHLINE_EVENT_KIND_ACKED: printf("acked %d\n", (int)event->number); break;
    case MESHLINE_EVENT_KIND_MESSAGE:
        if (meshline_may_be_repeat(call)) printf("perhaps again, ");
        printf("message %d: %.*s\n", (int)event->number, (int)event->len, (const char *)event->data);
        return event->len == 7 && memcmp(event->data, "goodbye", 7) == 0;
    default: break;
    }
    return false;
}

int main(int argc, char **argv) {
    MeshlineCall *call = meshline_join_with_window(argc > 1 ? argv[1] : "", NULL, 0, WINDOW);
    if (!call) {
        fprintf(stderr, "%s\n", meshline_last_error());
        return 2;
    }
    say(call, "hello");

    // A real app gives its microphone, its speaker and its events a thread each.
    const uint8_t frame[100] = "an Opus frame would go here";
    int heard = 0;
    bool they_are_done = false;
    for (;;) {
        MeshlineEvent event;
        MeshlineStatus status = meshline_next_event(call, FRAME_MS, &event);
        if (status == MESHLINE_STATUS_ENDED) break;
        if (status == MESHLINE_STATUS_OK) they_are_done |= show(call, &event);
        else meshline_send_media(call, MESHLINE_STREAM_AUDIO, frame, sizeof frame);

        MeshlinePacket packet;
        while (meshline_next_media(call, 0, &packet) == MESHLINE_STATUS_OK) {
            bool intact = packet.len == sizeof frame && memcmp(packet.data, frame, sizeof frame) == 0;
            if (!intact) continue;
            // The camera goes on, if the token allows video.
            if (++heard == 1) meshline_request_video(call, 800, false);
            if (heard == FRAMES_TO_HEAR) {
                printf("round trip: %d us\n", (int)meshline_quality(call).round_trip_us);
                say(call, "goodbye");
            }
        }
        if (they_are_done && heard >= FRAMES_TO_HEAR) meshline_hang_up(call);
    }

    MeshlineSummary summary = meshline_summary(call);
    printf("ended after %d packets, %d late\n", (int)summary.received, (int)summary.late_dropped);
    meshline_free(call);
    return summary.settled ? 0 : 1;
}
