# A sidecar's party that is tried again at once stays refused

Status: mended.

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** After the other party's denial, the manual says to `PUT` a credential again to wait for another. An app did so 0, 1 or 3 s after it saw `refused`.
The answer was 200 and `waiting`, but the party was at once `refused` again, and the next user got no media. After a wait of 7 s it worked.

**Cause.** A refusal stands for the leg for 5 s. `Edges::renew` checks at once, takes the old refusal for a new one, and gives up.

**A possible fix.** A refusal names the attempt that it answers. Or the sidecar waits until the old one has ended.

**Fix.** A credential that is given after a refusal begins a new dial, with another ufrag towards the edges. [A refusal is of one dial](../webrtc/bug-a-webrtc-refusal-renewed-itself.md), and so is the other party's denial that a sidecar is told of.

**Tests.** `such_a_refusal_outlives_a_restart_and_can_be_tried_again_at_once`. Among the findings' cases: `servers/denied.py successor`.
