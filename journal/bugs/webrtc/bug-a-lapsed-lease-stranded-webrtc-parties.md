# A lease that ran out for a moment stranded WebRTC parties

Status: mended

**How it showed.** A WebRTC call that began while its relays had no [lease](../../../docs/operate/directory.md#after-a-pause-or-a-cut), as after a stall of 2 s, was never admitted and never refused, though the leases returned.
If only one relay lacked it, the call was admitted at another, and could never fail over to the first. In a fleet of two it then fell silent for good when its edge died.

**Cause.** The relay sent the party away, as one that drains does. A WebRTC party can't dial again, and that candidate withdrew for the rest of the call.

**Fix.** The edge leaves the party unattached, and the candidate asks again every 150 ms.

**What it cost.** Such a party waits for its edge's lease, even if another candidate has one.

**Tests.** `relay/tests/stories/leases.rs`.
