/* Calls the library wrongly in each way that it can detect. */

#include <assert.h>

#include "meshline.h"

int main(int argc, char **argv) {
  assert(argc == 2);
  MeshlineCall *call = meshline_join(argv[1], NULL);
  const uint8_t byte = 0;
  MeshlinePacket packet;
  MeshlineEvent event;
  assert(call);

  const MeshlineStatus outcomes[] = {
      meshline_send_media(call, 2, &byte, 1),
      meshline_send_media(call, -1, &byte, 1),
      meshline_send_media(call, MESHLINE_STREAM_AUDIO, NULL, 1),
      meshline_send_media(NULL, MESHLINE_STREAM_AUDIO, &byte, 1),
      meshline_send_message(call, NULL, 1, NULL),
      meshline_send_message(NULL, &byte, 1, NULL),
      meshline_request_video(NULL, 0, false),
      meshline_next_media(call, 0, NULL),
      meshline_next_media(NULL, 0, &packet),
      meshline_next_event(call, 0, NULL),
      meshline_next_event(NULL, 0, &event),
  };
  for (size_t n = 0; n < sizeof outcomes / sizeof *outcomes; n++) assert(outcomes[n] == MESHLINE_STATUS_INVALID);

  meshline_quality(NULL);
  meshline_hang_up(NULL);
  assert(meshline_summary(NULL).received == 0 && meshline_sent_before(NULL) == 0);
  assert(meshline_acked_before(NULL) == 0);
  meshline_free(call);
}
