# WebRTC video overfills a small relay

Status: open

**How it shows.** At a site of eight relays of 10 Mbit/s, with no fault, one relay sends 94% of its rate, and a video call there has a gap of 300 ms. It shows on 4 of 9 seeds of that world.

**Cause.** Not traced.

**Test.** `known_issue_webrtc_video_overfills_a_small_relay`, in `sim/tests/found/admission.rs`.
