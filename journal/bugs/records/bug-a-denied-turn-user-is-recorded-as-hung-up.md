# A denied TURN user is recorded as having hung up

Status: mended

**How it shows.** `meshline deny --user` ends a TURN call, and its record has the ending `hung-up` for both parties (3 of 3 runs). A WebRTC or library user who is denied gets `denied`, as [the manual](../../../docs/operate/records.md) says.

**Cause.** `follow` (`turn/src/lib.rs`) lets a denied user's allocations expire, and their calls then hang up as any others do. Only `evict_if_void` (`relay/src/edge/client.rs`) writes `Ending::Denied`.

**Fix.** When an allocation ends, the server looks whether its user is denied. If so it tells the edge with `ToEdge::Denied`, after its goodbye to the far server.

**Test.** `a_denied_user_is_recorded_as_denied` in `turn/tests/stories/overlay.rs`, and `stock/redial_record.py denial`. Its control denies a WebRTC user.
