# Video stops when a last mile narrows behind a deep queue

Status: open

**How it showed.** Seed 73002535 of the second sweep. A caller sends 2.5 Mbit/s of video, and its uplink falls to 0.65 Mbit/s behind a queue of 1.8 s. Its video stops for 1.6 to 2.1 s, on eight seeds of eight.
No relay and no link between sites has failed, but the judge counts it against promise 1.

**Cause.** Not traced. Probably it is [the bound on a deep queue](bug-deep-queue.md), and then the time until the sender is told a rate at which whole frames fit.

**Tried.** Nothing.

**Test.** `known_issue_video_stops_when_its_last_mile_narrows_behind_a_deep_queue` in `crates/testing/sim/tests/recovery`.
