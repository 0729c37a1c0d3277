# A server's media comes late if it queues on the way to its sidecar

Status: mended.

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The wait between a server and its sidecar grew to 1 s in 5 s, as on a congested link between two hosts. The server's timestamps kept time.
417 of 650 packets reached the other party over 0.45 s after they were sent, the oldest after 1.03 s. That breaks promise 2.
With the same queue on the uplink of a party that has no sidecar, none was late. A sudden stall of 0.9 s made none late either.

**Cause.** An edge forgives a wait that timestamps show if the party echoes a challenge promptly, since an echo has been through the same queue (`rtp/src/age/uplink.rs`).
A sidecar echoes by itself (`Edges::on_stun`), so its echo has not. It counts only the wait in its own socket.

**A possible fix.** The sidecar holds an echo for as long as its checks of the server are delayed.

**Test.** Among the findings' cases: `servers/queued.py queue`.
