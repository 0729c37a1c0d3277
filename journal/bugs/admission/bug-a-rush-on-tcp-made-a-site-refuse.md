# A rush on TCP makes a site refuse nearly everything

Status: mended.

**Found by** a tester of failures at peak load, in 0.3.0. [The report](../../experiments/failures-at-peak-load-traced.md) has the method.

Offered 1,800 calls in 6 s, a site of two admitted 53 to 84, where a calm ramp gets about 180. Each relay said that it was full with 57 callers.
Refused calls' requests and checks are excused from `busy` on UDP, but not on TCP (`Worker::obey`). Patch 5 gives 183, and its first hunk alone 170.

**The broken promise 4 on TCP did not recur** in four `two-surge-turn-tcp` and three runs of the journal's 450 calls in 3 s. Its guess of the descriptors is a real stall, but gave no gap over 107 ms here.

**Fix.** The time of what comes by TCP and is not a call's packet is excused, as on UDP. The threads of the connections charge a lane only for media, whether on a channel or in a Data indication. The trial counted only channels, which would have left some clients' media uncounted.

**Result.** In one run each, the site admitted 164 calls in the rush and 159 calmly. With 0.3.0 it was 64 and 139.

**Tests.** `media_counts_as_a_calls_work_and_checks_and_answers_do_not`, in `turn/streams.rs`. The excuse in `Worker::obey` is tested only by the case. Among [the findings' cases](../../../tests/outside/findings/README.md): `peak/at_peak.py rush`.
