# A WebRTC party's media is delivered up to 2 s late when its uplink stalls or slows

Status: open

**Found by** a tester.

**How it showed.** An uplink held its datagrams for 0.6 to 2 s. The edge dropped what was late, but asked a sibling to bid, which delivered the same queue's packets as fresh: up to 371 in a call, with Chromium too.

**Cause.** `Session::uplink` (`ice/src/session.rs`, `on_media`) is fed only by media that this relay gets, so a new edge takes its first, queued packet for the baseline. `Path::uplink_delay` uses the least of three round trips, and `Uplink::on_echo` only lowers a wait.

**Still to try.** This is untried. Pass the old edge's baseline on in its `Lead`.

**Tried.** One attempt, at this and at [an uplink's copies](bug-an-uplinks-copies-pass-a-change-of-edge.md), held in stories for a stop of 1 s and a queue of 600 ms, but not for a queue of 2 s. It also changed the result of `known_issue_a_browsers_video_stops_when_a_long_links_mtu_falls`, and was left out. The testers had also proposed to start a new stream's wait from the latest echo, or from the age of an open challenge.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/uplink_late.py slower`, `stock/uplink_late.py step`, `stock/uplink_late.py stall`, `stock/uplink_late.py crash` and `stock/uplink_late.py chromium-slower`.
