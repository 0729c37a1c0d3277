# A WebRTC party that came back with a credential for more video never got it

Status: mended

**Found by** a tester.

**How it showed.** The backend minted a leg of an audio call again, with video, and the party connected with that at the same edge. None of its video arrived, in an empty fleet.

**Cause.** The call leg had its own copy of the first credential's limit, and capped every request by that.

**Fix** (`relay/src/edge/client.rs`). A new credential changes that limit too.

**Tests.** `a_webrtc_party_gets_the_video_of_the_credential_that_it_now_uses` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/new_limit.py`.
