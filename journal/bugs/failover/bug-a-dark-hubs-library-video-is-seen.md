# When a full hub goes dark, the library's video often freezes, and once for a second

Status: open

**Found by** running the dark hub on fresh seeds. Amsterdam's five relays are full by processor with about 600 calls, and three neighbours of three relays take them over.

**How it shows.** The aim is that 90% of the library's calls stay usable, and 80% of WebRTC's.

| seed | its own | 8501 | 8502 | 8503 | 8504 | 8505 |
|---|---|---|---|---|---|---|
| the library, % | 92.5 | 92.5 | **81.3** | **86.3** | **86.3** | **86.3** |
| WebRTC, % | 90.3 | 93.8 | **79.2** | 89.6 | 91.6 | 87.4 |

Nearly all of the library's failures are gaps of 200 to 260 ms in the video that the dark site's party sends. On seed 8502 two calls' video stopped for 1.04 s, which **breaks promise 1,** and six calls lost 0.8 s of audio.

**Cause.** A caller with video [bears 120 ms of silence](bug-a-stall-of-two-relays-moves-a-caller.md) before it leaves its site, and its first frame then meets the burst of WebRTC takeovers. That is read from the code, and was not timed.
The library also chooses its next site with no regard to how busy that is. A guest at Frankfurt, which has calls of its own, can be held to the minimum of video for the rest of the call.
The long gaps of seed 8502 were all at Brussels, which took 372 callers where the others took 275 and 230. They were not traced further.

**Not tried.** The caller could copy video to the next site while it waits, as it does [audio](../../decisions/failover/audio-through-the-fallback-at-first-suspicion.md). But those frames can't be decoded until the lost ones have been replayed.

**Test.** `known_issue_the_librarys_video_freezes_when_a_full_hub_goes_dark` (simulator) shows the short gaps.
