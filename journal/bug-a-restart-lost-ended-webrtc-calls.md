# WebRTC calls that ended just before their edge's restart were never logged

Status: open

**Found by** a tester.

**How it showed.** Six calls ended, and 5 s later the relays of one party's site were restarted in turn. No log had a line for any, and none was counted.

**Cause.** A WebRTC party is given up after 20 s of silence, so the restarted edge never sent its half. The other half said `vanished`, and a keeper drops such a half if it is alone, since its party may only have moved.

**An attempt that failed.** The keeper asked all the edges that either party may turn to, and logged the call if each knew neither. It also kept such halves across its restart. That mended this case.
But a second tester showed three ways in which calls were then logged twice: every call that ended while a site was cut off for 40 s, and some around a keeper's restart. The edges rightly know nothing of a call that another keeper has counted. The second records were usable and not hit, which bent the main number, so it was undone.

**Still to try.** The same, but a keeper that has counted the call must be asked too.

**Tests.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `operations/stock_records.py term` and `kill`. `media/twice_after_a_fault.py` showed the attempt's worst bug.
