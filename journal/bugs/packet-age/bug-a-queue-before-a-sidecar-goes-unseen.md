# A server's media comes late if it queues on the way to its sidecar

Status: mended.

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The wait between a server and its sidecar grew to 1 s in 5 s, as on a congested link between two hosts. The server's timestamps kept time.
417 of 650 packets reached the other party over 0.45 s after they were sent, the oldest after 1.03 s. That breaks promise 2.
With the same queue on the uplink of a party that has no sidecar, none was late. A sudden stall of 0.9 s made none late either.

**Cause.** An edge forgives a wait that timestamps show if the party echoes a challenge promptly, since an echo has been through the same queue (`rtp/src/age/uplink.rs`).
A sidecar echoes by itself (`Edges::on_stun`), so its echo has not. It counts only the wait in its own socket.

**A possible fix.** The sidecar holds an echo for as long as its checks of the server are delayed.

**Fix.** While the server's RTP timestamps lag by 20 ms or more, the sidecar echoes a challenge only once the server has answered a check that the challenge caused (`sidecar/echoes.rs`). The echo has then been through the same queue as the media, which is what the edge assumes.
Holding each echo for the last *measured* queue was the other option. It lags by a round trip, which is a tenth of a second at the rate that the tester used.

The first version held every echo while media flowed. A tester found that a queue *towards* the server, or slow answers to checks, then silenced all that it sent: 1,615 packets of 1,683, where 0.3.0 lost none. The edge took the late echoes for a lost party.
So the sidecar now follows the timestamps itself, with the edge's own code (`a_queue_towards_a_server_costs_nothing_of_what_it_sends`).

**Cost.** That reading of each packet's timestamp, and up to 50 checks a second while a server lags.

**Tests.** `a_queue_between_a_server_and_its_sidecar_makes_no_packet_late`. Among the findings' cases: `servers/queued.py queue`.
