# Bugs

One entry for each: how it showed, its cause, the fix and its cost, and the test.

| topic | open | partly mended | no fix is possible | mended |
|---|---|---|---|---|
| [Admission](admission/README.md) | 4 | 12 | 1 | 40 |
| [Call control](call-control/README.md) | 5 | 3 | 6 | 115 |
| [Congestion](congestion/README.md) | 6 | 8 | 0 | 10 |
| [`meshline connect`](connect/README.md) | 0 | 0 | 1 | 25 |
| [Directory](directory/README.md) | 0 | 0 | 0 | 118 |
| [Failover](failover/README.md) | 1 | 15 | 0 | 32 |
| [Mailbox](mailbox/README.md) | 0 | 2 | 4 | 121 |
| [Packet age](packet-age/README.md) | 5 | 4 | 8 | 37 |
| [Pages](pages/README.md) | 3 | 4 | 6 | 130 |
| [Records](records/README.md) | 0 | 2 | 1 | 70 |
| [Security](security/README.md) | 0 | 0 | 9 | 35 |
| [Tests](tests/README.md) | 5 | 4 | 1 | 27 |
| [TURN](turn/README.md) | 1 | 5 | 4 | 37 |
| [WebRTC](webrtc/README.md) | 4 | 11 | 8 | 51 |

## Open

- [A gateway takes more transit than it has time for](admission/bug-a-gateway-takes-more-transit-than-it-has-time-for.md)
- [A lossy site leader can overfill a link, and harm a call that it does not carry](admission/bug-a-lossy-leader-overfills-a-link.md)
- [A relay that has slowed spares its own calls in under half of its neighbour's outages](admission/bug-a-slowed-neighbours-own-calls-often-suffer.md)
- [What the sweeps still find against the fourth promise](admission/bug-what-still-degrades-admitted-calls.md)
- [A backlog behind a stuck reader drains more slowly](call-control/bug-a-backlog-drains-more-slowly.md)
- [With the default window, a backlog delays a call's end by over 40 s](call-control/bug-a-backlog-in-the-default-window-delays-the-end.md)
- [A hang-up waits for a mailbox that is cut off](call-control/bug-a-hang-up-waits-for-a-mailbox-that-is-cut-off.md)
- [A party that restarts is not heard until its disk has synced](call-control/bug-a-restart-waits-for-the-disk.md)
- [A ringing party that restarts after its token's expiry is refused](call-control/bug-a-ringing-party-that-restarts-is-refused.md)
- [Video stops when a last mile narrows behind a deep queue](congestion/bug-a-last-mile-narrows.md)
- [Callers away from home keep a narrow link's queue full](congestion/bug-away-behind-a-narrow-link.md)
- [A crash overfills full links whose hosts stall](congestion/bug-full-links-on-late-hosts.md)
- [More than the excess leaves a congested link](congestion/bug-more-than-the-excess-leaves.md)
- [Video waits over a second for the news of a slower link](congestion/bug-news-too-slow-for-video.md)
- [A failover's replayed audio holds up the video of other calls](congestion/bug-replayed-audio-held-up-video.md)
- [A dark site costs 1.4 s if the fallback site is far, and a relay there has just restarted](failover/bug-a-far-fallback-that-has-restarted.md)
- [A clock that was kept right by steps overstated ages again and again](packet-age/bug-a-clock-kept-by-steps-overstated-ages.md)
- [By ICE on TCP, media is lost until a backlog is seen to end](packet-age/bug-ice-on-tcp-needs-to-see-a-backlog-end.md)
- [By ICE, an admitted call of sparse senders is silent on long last miles](packet-age/bug-sparse-senders-are-silent-on-long-last-miles.md)
- [A few timely packets are lost after faults on both ways of a last mile](packet-age/bug-timely-packets-are-lost-after-two-faults.md)
- [Video at 1 or 2 frames a second loses its B-frames, by TURN without ICE](packet-age/bug-very-slow-video-loses-its-b-frames.md)
- [A frozen tab is not heard](pages/bug-a-frozen-tab-is-not-heard.md)
- [A TURN call between Chromium and Firefox can stay silent after a failover](pages/bug-crossed-restarts-leave-a-turn-call-silent.md)
- [`failOverTurn` can't leave a failed server once its credential has expired](pages/bug-turn-failover-needs-a-valid-credential.md)
- [A test's count of copied bytes grows with the machine's load](tests/bug-a-count-of-copied-bytes-grows-with-load.md)
- [Two tests failed on an overloaded machine](tests/bug-two-tests-failed-on-an-overloaded-machine.md)
- [Pinned worlds flipped when edges stopped sending halves of records](tests/bug-worlds-that-fewer-signals-flipped.md)
- [Two pinned worlds broke when notes and records grew](tests/bug-worlds-that-longer-notes-flipped.md)
- [Five pinned worlds broke when relays and callers began to send more signals](tests/bug-worlds-that-more-signals-flipped.md)
- [A stall of a TURN client's uplink silences its downlink too](turn/bug-a-stalled-uplink-silences-a-turn-downlink.md)
- [A bridge that passes on another call's stream is silenced until its next check](webrtc/bug-a-bridged-stream-is-taken-for-a-newcomers.md)
- [A sidecar's call that began during a cut had a gap of 1.6 s at the next failure](webrtc/bug-a-sidecars-call-from-during-a-cut.md)
- [Relays drop packets that a WebRTC party's last mile had left in time](webrtc/bug-relays-add-to-a-last-miles-loss.md)
- [Two rarer ways in which a stock client is without media for a second](webrtc/bug-webrtc-gaps-that-are-left.md)

<!-- Written by scripts/journal_index.py. -->
