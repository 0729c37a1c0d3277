# A relay that is cut off admits WebRTC calls that the full fleet has just refused, and earlier calls pay for it

Status: mended.

**Found by** a tester of a full fleet under faults, in 0.3.0. [The report](../../experiments/a-full-fleet-with-every-kind-of-client.md) has the method.

**Promise.** "No more calls are admitted than fit after a restart, while parties are away, or while a site is split" (P130). "A relay that was paused, or is cut off from most others, starts no call until it has checked its directory" (P114). Promises 4 and 1 of the brief.

**Trigger.** A full site of three relays. One is cut off from the other relays for 9 s, one way or both, and clients still reach it. Calls by ICE, of which it is a candidate for both parties, dial in the cut's first seconds.

**Seen.** Every other candidate answers 403 `capacity`. The cut-off relay does not, so both parties stay with it. Its `/readyz` fails from 2 s, and it admits them at about 3 s. That happened in every one of 10 runs, to 3 to 8 calls, and to 2 calls in a record at peak. With no cut all are refused. 0.2.1 does the same. The library's calls are refused.
- `cut_off_admits.py overbooks`: the site's ledger goes from 0.99 to 1.2–1.5, and is still there 20 s after the cut. When another relay then dies, **2 to 4 of the 14 earlier calls are cut from 1,000 to 50 kbit/s,** in each run. Without the cut, the same death cuts none.
- `cut_off_admits.py alone`: those calls have no standby, so when that relay dies all fall silent (19 of 19, in three runs). A redial has that symptom too. Here nobody redials.

The clients are our imitation of Chromium's ICE, which drops a candidate at a 403.

**Cause.** The relay makes itself its site's leader 0.4 s into the cut. It can't learn of its rival (`leader/src/rivals.rs`), so after its resync of 2.2 s `Leader::on_request` grants from a ledger that holds only its own calls. Its lease of 4 s outlasts that resync.

**The tester proposed.** A leader that hears no other relay (`is_alone`) should grant nothing new. The lease is also checked only when a party attaches (`edge/src/client.rs`), and should be checked again in `seek_admission`.
A relay that is isolated during a refusal also revives the call when it is back, with no standby (two records), since nobody repeats the refusal to it.

**Fix.** `is_alone` was not enough. It is also true of the survivor in a fleet of two, which must go on admitting, and it is false of two relays that are cut off together.
The lease tells those apart, since only a relay in touch with half of the voters has it renewed. So a leader that is alone, or has lost most of its neighbours, grants no new call until its lease has been renewed since then.
The edge that reserves for a call also checks its lease when it asks and when it is granted. Without one it waits, and refuses the call after 6 s as it does when no leader answers.

**Cost.** A true survivor of most of its neighbours delays new calls until the next renewal, which comes every 0.5 to 1 s.

**Left.** In a fleet with two voters each half renews its lease, so a cut between them still looks like a death. The edge of party B follows an admission by A's edge without looking at its own lease again.
The revival of a refused call at a relay that comes back was not looked into.

**Result.** Both cases on real processes: none of 10 refused calls was admitted, the ledger stayed at 0.99, and no earlier call lost video.

**Tests.** In the relay's stories, `a_relay_that_has_lost_most_others_admits_calls_only_if_its_lease_shows_that_it_is_the_survivor` and `a_call_that_rang_while_the_lease_ran_out_is_admitted_only_once_it_is_renewed`. Among [the findings' cases](../../../tests/outside/findings/README.md): `record/cut_off_admits.py overbooks`, `record/cut_off_admits.py alone`.
