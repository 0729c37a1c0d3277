# A relay that is cut off admits WebRTC calls that the full fleet has just refused, and earlier calls pay for it

Status: open.

**Found by** a tester of a full fleet under faults, in 0.3.0. [The report](../../experiments/a-full-fleet-with-every-kind-of-client.md) has the method.

**Promise.** "No more calls are admitted than fit after a restart, while parties are away, or while a site is split" (P130). "A relay that was paused, or is cut off from most others, starts no call until it has checked its directory" (P114). Promises 4 and 1 of the brief.

**Trigger.** A full site of three relays. One is cut off from the other relays for 9 s, one way or both, and clients still reach it. Calls by ICE, of which it is a candidate for both parties, dial in the cut's first seconds.

**Seen.** Every other candidate answers 403 `capacity`. The cut-off relay does not, so both parties stay with it. Its `/readyz` fails from 2 s, and it admits them at about 3 s. That happened in every one of 10 runs, to 3 to 8 calls, and to 2 calls in a record at peak. With no cut all are refused. 0.2.1 does the same. The library's calls are refused.
- `cut_off_admits.py overbooks`: the site's ledger goes from 0.99 to 1.2–1.5, and is still there 20 s after the cut. When another relay then dies, **2 to 4 of the 14 earlier calls are cut from 1,000 to 50 kbit/s,** in each run. Without the cut, the same death cuts none.
- `cut_off_admits.py alone`: those calls have no standby, so when that relay dies all fall silent (19 of 19, in three runs). A redial has that symptom too. Here nobody redials.

The clients are our imitation of Chromium's ICE, which drops a candidate at a 403.

**Cause.** The relay makes itself its site's leader 0.4 s into the cut. It can't learn of its rival (`leader/src/rivals.rs`), so after its resync of 2.2 s `Leader::on_request` grants from a ledger that holds only its own calls. Its lease of 4 s outlasts that resync.

**Proposed fix.** A leader that hears no other relay (`is_alone`) should grant nothing new. The lease is also checked only when a party attaches (`edge/src/client.rs`), and should be checked again in `seek_admission`.
A relay that is isolated during a refusal also revives the call when it is back, with no standby (two records), since nobody repeats the refusal to it.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `record/cut_off_admits.py overbooks`, `record/cut_off_admits.py alone`.
