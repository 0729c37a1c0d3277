# Room for callers away from home

*Written between `f3ca730` and `ec8bcc8`, with figures from working copies of that time.*

**The problem.** When a site's only relay dies, its callers attach at the next site, and their access legs now cross the link between
the two. No ledger knew of that. Nine of the 19 failures in sweep seeds 0 to 399 were of this kind: the callers' video overfilled a
thin link, and their *audio* was silent for up to 9 s.

| option | trouble |
|---|---|
| reserve the way to the next site when the call is admitted | a site with one relay could then admit only what one of its links carries; the design says to admit such calls unprotected |
| let each access trunk find the congestion, and shed its own video | a trunk with one call, that began behind a full queue, seldom can |
| **ask for the room on arrival** | admitted video may be lost, but by a decision, and only where it does not fit |

**The choice.** An edge that takes a caller from another site asks its own steward for room on the link to the caller's home. Without it, a
new call is refused, and an admitted one keeps its audio and a trickle of video, both ways, until there is room or it can go home. The
caller thins its own video too, since it is the way *to* the edge that is full. Only the last option was built.

**The trickle** is 64 kbit/s. It is what makes "callers are told, so that they can lower their rate" true: before it, a caller that did
lower its rate still lost everything. The lab's callers don't lower theirs, so for them it turns one long gap into many short ones. Such a
call is still unusable, by loss, and is counted so.

**Also from the same seeds:**
- Limits on a path's delay assumed 10 ms of access at each end. They now use the two measured legs.
- A caller that had fled a lossy relay distrusted it for 10 s, even from a site so far away that nothing arrived in time.
- Audio left a congested link as spare frames, which the next gateway dropped. It now leaves only for its own backup.
- What a gateway had reported before it crashed counted again when it returned, and brought a cut link back up.

**What it did not do.** The count of failing seeds went only from 19 to 17, since each fix let the same worlds fail in some smaller way,
mostly a bystander made unusable by key frames on a link with room for two or three video calls.

## Going back to the first edge

**The problem.** In a world whose relays were full, a first crash left every call usable, and a pause 18 s later left none. The callers of the
first dead relay had stayed where they fled, and everyone's new standby was the same survivor, which was then given 300 Mbit/s to send through 200.

| | usable, of 168 calls | drops at relays |
|---|---|---|
| callers stay wherever they are | 0% | 235,185 |
| an overrun edge sends newcomers on | 83% | 1,584 |
| that, and callers go back to their credential's order 5 to 8 s after a relay returns | **100%** | 0 |

A site's ledger assumes that its callers are spread evenly, so staying put, which had looked like the careful choice, was spending the
slack that the next failure needed. (The last row also stopped gateways from blaming links for a queue at their own way out.)

## Parity that kept the link full

**The problem.** Even with their video gone, a dark site's callers overfilled thin links for as long as the site was dark. The ledger said
that they fitted. Switching off parity on callers' trunks cleared five of seven such seeds, which named the cause: a moment's overflow
is loss, each trunk answers loss with parity, and the parity is the next moment's overflow. Resends alone can't do that, since they
only replace what was lost. And a trunk with one call is too thin to see a queue's ramp, so none of them backed off.

A caller's trunk now sends no parity while its round trip is 40 ms above its recent least, or before it has seen any loss.
With the first of these alone, on the 429 thin worlds of seeds 10000 to 11999:

| | broke recovery | drops in links' queues |
|---|---|---|
| before | 13 | 70,615 |
| after | 6 | 19,477 |

**And the ledger was wrong too.** A caller that was denied room for its video held nothing, though it still sent audio and a trickle, so
that room went to other callers' video. It now holds room for those. An edge also spares such a caller the second copies that a failure
makes, and takes its video away when the round trip to it swells.

**Audio first, but only from afar.** Making all video wait 400 ms on a thin link changed nothing in 15 seeds, because the callers
still sent theirs. It helps when the caller holds back too, and that is free only where the move is heard anyway: beyond a round trip of 190 ms.
