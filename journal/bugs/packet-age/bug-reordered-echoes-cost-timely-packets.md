# By ICE, reordered echoes or a backlog on TCP cost timely packets

Status: mended

**Found by** the random stories of a last mile, once they also ran on TCP, and with bursts that do not keep their order.

**How it showed.** Over a second after the last fault, one story of 100 lost 11 packets, and one on TCP lost 4 as a stream unmuted.

**Causes.**

1. An echo had overtaken others that took 4 s, so no wait was forgiven for as long, though those came just after it.
2. All of a backlog on TCP has one date. Timestamps were compared with that, so the stream's next packet seemed to have waited for the backlog's length.

**Fix.** The slow way counts as empty soon after its last echo has come (`ice/src/path/set.rs`). On TCP, timestamps are compared with the present, as through TURN (`ice/src/session/from_party.rs`).
We first took the second for too high a rate over a pause. A bound for that changed nothing, and was not kept.

**Tests** (relay stories). `so_it_is_if_a_burst_reorders_echoes`, whose seed 38 failed, and `so_it_is_on_tcp`, whose seed 26 did. In the second, the shell sees a backlog end when an echo comes by itself, as the real one does.
`a_party_on_tcp_is_challenged_while_its_input_counts_as_a_backlog` shows that one is asked for.
