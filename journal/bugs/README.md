# Bugs

One entry for each: how it showed, its cause, the fix and its cost, and the test.

| topic | open | partly mended | no fix is possible | mended |
|---|---|---|---|---|
| [Admission](admission/README.md) | 5 | 10 | 1 | 36 |
| [Call control](call-control/README.md) | 6 | 6 | 3 | 101 |
| [Congestion](congestion/README.md) | 6 | 8 | 0 | 9 |
| [`meshline connect`](connect/README.md) | 0 | 0 | 0 | 24 |
| [Directory](directory/README.md) | 0 | 0 | 0 | 110 |
| [Failover](failover/README.md) | 1 | 12 | 0 | 28 |
| [Mailbox](mailbox/README.md) | 0 | 4 | 2 | 102 |
| [Packet age](packet-age/README.md) | 2 | 5 | 4 | 29 |
| [Pages](pages/README.md) | 4 | 6 | 0 | 94 |
| [Records](records/README.md) | 0 | 1 | 0 | 49 |
| [Security](security/README.md) | 0 | 6 | 3 | 31 |
| [Tests](tests/README.md) | 6 | 2 | 1 | 21 |
| [TURN](turn/README.md) | 1 | 6 | 0 | 30 |
| [WebRTC](webrtc/README.md) | 7 | 16 | 3 | 41 |

## Open

- [A lossy site leader can overfill a link, and harm a call that it does not carry](admission/bug-a-lossy-leader-overfills-a-link.md)
- [An idle relay on a busy host refuses calls](admission/bug-an-idle-relay-on-a-busy-host-refuses-calls.md)
- [With very long names of sites, parties are never told of their admission](admission/bug-long-names-hide-an-admission.md)
- [Calls that join with their cameras off overfill a lane](admission/bug-quiet-calls-overfill-a-lane.md)
- [What the sweeps still find against the fourth promise](admission/bug-what-still-degrades-admitted-calls.md)
- [A backlog behind a stuck reader drains more slowly](call-control/bug-a-backlog-drains-more-slowly.md)
- [A party that restarts is not heard until its disk has synced](call-control/bug-a-restart-waits-for-the-disk.md)
- [A superseded process leaves its successor deaf for 2.3 s](call-control/bug-a-superseded-process-deafens-its-successor.md)
- [In a deep overload, a suspended call's messages wait up to 15 s](call-control/bug-a-suspended-calls-messages-wait.md)
- [While the cell is down, messages stop after a cut or one slow receipt](call-control/bug-messages-stop-after-a-cut-while-the-cell-is-down.md)
- [After a loss of disks, two incarnations can't be put in order](call-control/bug-what-a-loss-of-disks-leaves-in-doubt.md)
- [Video stops when a last mile narrows behind a deep queue](congestion/bug-a-last-mile-narrows.md)
- [Callers away from home keep a narrow link's queue full](congestion/bug-away-behind-a-narrow-link.md)
- [A crash overfills full links whose hosts stall](congestion/bug-full-links-on-late-hosts.md)
- [More than the excess leaves a congested link](congestion/bug-more-than-the-excess-leaves.md)
- [Video waits over a second for the news of a slower link](congestion/bug-news-too-slow-for-video.md)
- [A failover's replayed audio holds up the video of other calls](congestion/bug-replayed-audio-held-up-video.md)
- [In one full world, a call that begins as an edge dies is slowed by the failover](failover/bug-call-begins-as-an-edge-dies-in-a-full-world.md)
- [A clock that was kept right by steps overstated ages again and again](packet-age/bug-a-clock-kept-by-steps-overstated-ages.md)
- [The last frame of a stream can straggle past its audio, and come late](packet-age/bug-a-last-frame-straggles-beside-audio.md)
- [A frozen tab is not heard](pages/bug-a-frozen-tab-is-not-heard.md)
- [While the other party sends nothing, a change of network costs Chromium up to 3 s](pages/bug-chromium-is-slow-to-take-a-quiet-path.md)
- [A tab that can't learn of another may still end the call](pages/bug-tabs-that-can-not-learn-of-each-other.md)
- [Two pages whose listeners answer can stop each other's messages](pages/bug-two-pages-that-answer-stop-each-other.md)
- [Two tests failed on an overloaded machine](tests/bug-two-tests-failed-on-an-overloaded-machine.md)
- [Two tests hardly meet the refusal of writes that they are about](tests/bug-two-tests-hardly-meet-a-refusal-of-writes.md)
- [What the check from outside still breaks, beyond the other known issues](tests/bug-what-the-outside-check-still-breaks.md)
- [Pinned worlds flipped when edges stopped sending halves of records](tests/bug-worlds-that-fewer-signals-flipped.md)
- [Two pinned worlds broke when notes and records grew](tests/bug-worlds-that-longer-notes-flipped.md)
- [Five pinned worlds broke when relays and callers began to send more signals](tests/bug-worlds-that-more-signals-flipped.md)
- [A stall of a TURN client's uplink silences its downlink too](turn/bug-a-stalled-uplink-silences-a-turn-downlink.md)
- [A bridge that passes on another call's stream is silenced until its next check](webrtc/bug-a-bridged-stream-is-taken-for-a-newcomers.md)
- [A user who has closed her tab can't rejoin an SFU with one port](webrtc/bug-a-closed-tab-can-not-rejoin-an-sfu.md)
- [With `joinServer`, a second tab silences both](webrtc/bug-a-second-tab-silences-a-servers-call.md)
- [A sidecar's call that began during a cut had a gap of 1.6 s at the next failure](webrtc/bug-a-sidecars-call-from-during-a-cut.md)
- [A browser whose site goes dark in its first seconds is silent for up to 2 s](webrtc/bug-a-young-browser-has-no-other-site.md)
- [Relays drop packets that a WebRTC party's last mile had left in time](webrtc/bug-relays-add-to-a-last-miles-loss.md)
- [Two rarer ways in which a stock client is without media for a second](webrtc/bug-webrtc-gaps-that-are-left.md)

<!-- Written by scripts/journal_index.py. -->
