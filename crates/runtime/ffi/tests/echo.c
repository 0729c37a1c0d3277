/* Sends each control message back, until the call ends. */

#include "meshline.h"

int main(int count, char **words) {
  MeshlineCall *call = count == 2 ? meshline_join(words[1], NULL) : NULL;
  MeshlineEvent event;
  if (!call) return 2;
  while (meshline_next_event(call, -1, &event) == MESHLINE_STATUS_OK) {
    if (event.kind != MESHLINE_EVENT_KIND_MESSAGE) continue;
    if (meshline_send_message(call, event.data, event.len, NULL) != MESHLINE_STATUS_OK) return 1;
  }
  meshline_free(call);
  return 0;
}
