# Calls went silent some minutes after their link's route had grown longer

Status: mended.

**How it showed.** London to New York grew by 190 ms each way. A call worked for 26 minutes more, and was then silent for good. New calls were admitted, and were silent too.

**Cause.** A longer round trip was put down to queueing, and the old base RTT was kept for a day and passed on to new trunks. As the old bounds on the clock offset widened, the whole rise came to count in each direction.

**Fix** (`trunk/src/measure/longer_route.rs`). When the longer round trip is steady, the old bounds still tell how much each direction has grown. Later samples are corrected by that much.
A sample that would bring the bounds closer than the base RTT shows that its direction has shrunk again, and is taken off the correction at once.
A new trunk gets the rise in its handshake, and uses it once it has measured a steady round trip itself. A longer route that is never steady is [advertised with its error](../admission/bug-admitted-into-silence.md).

**What it cost.** The handshake between relays has one more field. A new trunk [can't see](bug-a-new-trunk-took-over-an-old-route.md) that, while no trunk watched, one direction shrank by just what the other grew.

**Tests** (trunk stories). `ages_stay_true_on_a_route_that_has_grown_longer_in_new_sessions_too`; `a_longer_route_that_changes_again_flatters_nothing`.
