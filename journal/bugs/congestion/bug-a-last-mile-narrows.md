# Video stops when a last mile narrows behind a deep queue

Status: open

**How it showed.** Seed 73002535 of the second sweep. A caller sends 2.5 Mbit/s of video, and its uplink falls to 0.65 Mbit/s behind a queue of 1.8 s. Its video stops for 1.6 to 2.1 s, on eight seeds of eight.
No relay and no link between sites has failed, but the judge counts it against promise 1.

**Cause.** In that seed both parties' last miles narrow as their video begins. What one sends in the first 300 ms takes over a second to leave its uplink, which is [the bound on a deep queue](bug-deep-queue.md), and audio stops too.
Video returns later than audio, and later in both directions. Probably the edge's window stays shut while its acknowledgements wait in that queue.

**Tried.** Nothing.

**Test.** `known_issue_video_stops_when_its_last_mile_narrows_behind_a_deep_queue` in `crates/testing/sim/tests/recovery`.
