# A browser changes its address or its network

These are two faults. When a NAT gives a socket a new port, the browser notices nothing and sends on. When Wi-Fi goes, its socket is dead, and it needs another.

## A new port

**The problem.** 33% of video calls on radio stayed usable, and 67% of audio calls. The edge waited for 40 ms of silence, then for two challenges of the old address to be 40 ms overdue, and dropped all packets meanwhile.

**The choice.** It challenges both addresses at the first packet that goes on with the party's stream, and holds packets both ways (`ice/rebinding.rs`).
The party has moved if the new address echoes, and the old one is silent for its round trip and 20 ms. One echo or packet from the old address undoes that.

| | before | after |
|---|---|---|
| usable on radio: audio, video (two seeds) | 67, 33% | 99, 94% |
| the same on four fresh seeds | 61, 37% | 99, 96% |
| Chromium on LTE: gap in audio, in eight trials | 184 to 234 ms | 108 to 170 ms |
| the most packets of audio that it lost | 11 | 3 |
| trials in which its video froze | 8 | 2 |

What had left for the old address stays lost, since it may have arrived. We did not send to the new address before its echo, though that would save a round trip: a forger could aim media at a stranger.

The rule of silence had also kept [guesses at a stream](following-a-party-by-its-stream.md) unanswered while the party spoke. Guesses now count at all times, and so does a claim that proves false.
So an observer whose copies overtake the party's packets can delay it three times between two checks, each until its next packet or for a round trip.

## Wi-Fi to cellular

`clients/js/test/roaming.mjs` gives Chromium two interfaces. The page used to restart ICE after 1.2 s without audio, since until then a standby may be at work. Three things changed:

1. After 100 ms it asks its edge whether that hears it, as in Firefox. Without a yes it restarts at 270 ms. A restart during a takeover did no harm: a frozen site cost 407 to 534 ms, against 429 to 576.
2. A restart offers its own edge first. Chromium checks all candidates from one interface, 60 ms apart, before it tries the next.
3. An edge that is owed an echo challenges the party's other interfaces, and sends to one that answers. That also serves apps without the page's code.

| silence in ms, when cellular is up | before | with the first change | with all three |
|---|---|---|---|
| from before the call | | 520 to 622 | 276 to 376 |
| the same, and Wi-Fi only falls silent | 870 to 1,695 | 900 to 1,140 | 258 to 447, in 8 trials of 12 |
| five seconds before | 1,462 to 1,658 | 500 to 722 | 463 to 841 |
| only as Wi-Fi goes | 2,196 to 2,397 | 2,279 to 2,508 | |

Each other cell has two to five trials, on crowded cores. The second change showed no gain by itself through that noise. The other four trials of the twelve took 1.8 to 5.1 s.
Two were traced: the script itself stood still for up to a second in them, and in one the call was breaking up before the fault.

**What can't be mended.** Chromium tells its WebRTC of a new interface 2.0 s after it appears, at least on Linux. A restart that began at 0.3 s sent its first check at 2,019 ms. So the last row stays. A phone usually has cellular up already.

**Two false results.** The first runs gave 40 ms in every case. Linux sent the dead interface's packets by the other, and the script counted answers that never arrived. Then Chromium preferred cellular from the start, by its name. The script now checks that the call is on Wi-Fi.

**Tests.** `rebinding.rs` in the relay's stories, and `another_interface_is_tried_…` in `ice/path/tests.rs`.
