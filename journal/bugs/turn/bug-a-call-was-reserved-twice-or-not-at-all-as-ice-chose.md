# While ICE chose its pair, a call lost its video, or was reserved twice

Status: mended

**Found by** [the sweep](../../experiments/what-the-turn-sweep-still-finds.md), with a log of each pair's events.

| seeds | how it showed | cause | fix |
|---|---|---|---|
| 2035, 2075, 2117 | A gap of about 0.3 s in a call's first video, with no fault | A client sent a packet or two on another pair, and went on where it was. Its reservation followed those, and came back after 500 ms. Meanwhile the leg counted as one that had been denied, and its video was cut to the minimum | A leg that has yielded keeps its video, still in the lower class. The heir is not using the bandwidth |
| 2049 | A link's ledger was 4% over its capacity | A controlled agent had only answered checks on the old pair. So its server did not know the session, no claim fitted, and that direction was reserved on both pairs for a second | The session is also taken from the peer's checks |

With both, none of the four shows its fault. Claiming the reservation back at once was reasoned about, and not built: the peer's repeated claims would take it again.

**Tests.** `a_stray_packet_on_another_pair_costs_a_call_on_a_full_link_no_video` and `an_end_whose_client_has_sent_no_check_yields_too`.
