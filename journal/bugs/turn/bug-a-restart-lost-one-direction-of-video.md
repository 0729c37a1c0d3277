# A TURN call whose name states no video loses its video when it restarts ICE after its server's death

Status: mended.

**Found by** a tester of a full fleet under faults, in 0.3.0. [The report](../../experiments/a-full-fleet-with-every-kind-of-client.md) has the method.

**Promise.** P285, as above. "The new pair takes over the call's reservation, with its video. That works … on a full link, and when one of the two old servers has died" (`journal/history/stock-clients-in-full.md`).

**Trigger.** Names without `video_kbps`, as in coturn's recipe. The video is admitted and flows. The site then fills, with room for audio only. One party's server is killed, and ICE restarts 6 s later ("Chromium takes 5 to 8 s").

**Seen.** `turn_restart_at_peak.py video`: audio came back, but one or two calls of 3 lost **all video in one direction** for the 17 s that we watched. That showed in 4 runs of 5, and in both runs with the script's present choice of servers.
It does not show with no death, with `video_kbps` in the names, or with a restart after 0.5 s. [the known lack of video](../../experiments/open-finds-without-an-entry.md) is about a call that never had video, and [another bug](bug-a-turn-call-asks-anew-for-what-it-released.md) about a camera that was off.

**Cause** (by reading). The new pair fits as a new audio call, and is admitted before the old end's `Kept` comes. `inherit` (`edge/src/rejoining.rs`) then calls `take_yielded(inheritance.own)`, and drops `inheritance.far`. The dead server yields nothing, so that direction asks for video as new, and is refused.

**The tester proposed:** Pass `far` on to the other leg when the heir is already admitted. Or have a pair whose evidence is of a restart wait for a yield before it asks as new, as it does before it is refused (`WAIT_FOR_YIELD`).

**Fix.** The first: a leg that inherits tells the other leg's edge what was yielded for that direction. Waiting for a yield would have added up to 0.8 s to every restart that has nothing to inherit.

**What failed.** Telling it only from a leg that was already admitted passed the story, and left the case losing 42 to 100% of the video. The heir may still be waiting while the other leg is admitted as audio. Only the case covers that order.

**Cost.** The dead server's direction leaves the ledger after about 4 s. If a new call has taken that room, a later restart overbooks it.

**Tests.** `its_video_goes_with_it_in_both_directions_if_it_has_been_admitted_as_audio`. Among [the findings' cases](../../../tests/outside/findings/README.md): `record/turn_restart_at_peak.py video`.
