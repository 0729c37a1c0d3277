# At a fallback site, a change of rate cuts a call's video for good

Status: open

**Found by** a tester.

**How it showed.** On a full link a party lowered from 800 to 700 kbit/s, and got 50. In an empty fleet one asked for more than the link to the fallback site has, was told `video_granted`, and both went from 500 to 50.

**Cause.** `resize_remote_access` (`relay/src/edge/remote_access.rs`) releases the tenure and asks afresh, while the leader still counts the old one. `seek_increase` grants without asking for that link. `Tenure::Denied` means the minimum, and the request gives no credit for that.

**Still to try.** This is untried. Lower the tenure in place. For an increase keep the old one, ask with it as `held`, and make the answer part of the increase.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/increases.py lower` and `relays/increases.py away`.
