# A WebRTC party was sent some packets twice

Status: mended

**How it showed.** Copies reached the wire in a video call's first second, after a pause of a relay, at a drain, and after an edge's failure: 66 in 40 faults. SRTP dropped them before the app.

**Cause.** The last edge's filter had 256 slots, chosen by a hash, so any later packet could push an earlier one out. And each edge has a filter of its own. Any relay on the way could readdress one copy of a packet to the standby,
while another copy reached the edge. An edge that stepped down also forgot its filter at once.

**Fix.** The filter keeps every packet's digest for at least 400 ms, after which a copy is late (`ice/src/media.rs`), also at a former edge. A relay drops what was sent before it started.

A WebRTC party's packets are *pinned*: all copies name the same edge, which lets one of them go on. That alone is exact, and was built first. But it loses all that is sent until the far edge hears of the new one:
in `webrtc-failures`, only 61% and 47% of the calls that a crash and a pause hit stayed usable. So the standby may take those packets that the edge can't have had (`ice/src/custody.rs`):

- The edge holds a lease of 52 ms from its standby or from a third sibling, the witness. The standby takes packets only just after neither has heard the edge for that long.
- The edge has told the standby the least age at which it passes packets on. The standby takes only those that were younger when the lease ended.
- An edge without a lease, or just after a lapse, sends each packet through the standby's filter first. A copy of it that still waits in the edge's own queue is dropped.

**What it cost.** When its edge fails, a party loses about four packets of audio that were sent to it, and used to lose none. That is now [two](../../decisions/clients/what-a-standby-may-send.md). At a site of one or two relays it loses the call's round trip as well: a gap of about 360 ms from Sydney to London.
Two relays can't do better, since neither can tell the other's death from a cut between them. An edge probes two siblings every 20 ms, and sends one signal for each party every 8 s.
If an edge loses its standby and its witness together, its parties lose a round trip.

**What it rests on.** The edge and the standby must name the same witness, so a directory that changes at the very moment of a cut between them could still let a copy through. So could a cut of single lanes between relays with different numbers of lanes.

**Tests** (relay stories). `a_new_edge_does_not_repeat_what_the_old_one_had_just_sent`, `no_fault_of_an_edge_or_a_standby_gets_a_packet_sent_twice`, `an_edge_does_not_send_what_it_has_lent_while_that_waited_in_its_queue`,
`no_mix_of_faults_gets_a_packet_sent_twice`, which found no copy in 2,000 seeds of 30 faults each; and `no_packet_is_forgotten_within_its_lifetime_however_many_follow_it`.
The simulator's `an_edge_that_is_killed_paused_or_cut_off_is_not_missed_for_200_ms` shows that the standby does take packets.
