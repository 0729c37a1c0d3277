# Drains that wait for room

**Problem.** SIGTERM sends all of a relay's callers away within 400 ms, whether there is room or not, since the process is about to end. Nothing took a link or a site out of use, other than a cut.

| question | options | choice |
|---|---|---|
| How does a path avoid a drained link? | Advertise it as down; add to its cost; leave it out of searches | Leave it out. The first two make every call fail over at once to its backup, which all backups share (from reading `edge/failover.rs`; not run). An admitted call asks for a new route, and moves only on a grant |
| May a new call use it if there is no other way? | Yes; no | No. The operator is about to unplug it |
| What makes the move gradual? | A threshold that rises from the drain's start; a turn for each call in every 20 s | Turns. They need no state, so a list of drains that changes all day restarts nothing, and a call that found no room simply has another turn |
| Who asks the next edge for room? | The caller; the drained edge | The edge (`Audit::WantsRoom`). Released clients and stock WebRTC can't ask |
| Does a drained relay answer hellos? | No, as under SIGTERM; yes, and says "elsewhere" | Yes. Silence costs a new caller up to 550 ms, and would leave nowhere to go if the last other relay died |
| How does a WebRTC party leave a relay? | `Elsewhere`; `Prefer` | `Prefer` inside a site. A candidate that has said `Elsewhere` is lost to that call for good, so draining each relay in turn would use them all up |

The eight stories in `relay/tests/stories/drains.rs` lose no packet, and have no gap of 100 ms. They run in virtual time. No drain has been run at peak load.

## What is left

- A call that leaves a site has no reservation on its new links until it arrives. Its edge goes by their advertised load, which can be seconds old, and keeps 40% free for that.
- A standby of `61ee3f41` does not answer, so its callers stay until their calls end.
- Standbys leave within a second, and transit at once. Only callers and paths move gradually.
- A site's ledger still counts its drained relays, as it counts dead ones. The edges' own load refuses what does not fit.
- A drained relay's TURN server still makes allocations, though its edge starts no call for them.
