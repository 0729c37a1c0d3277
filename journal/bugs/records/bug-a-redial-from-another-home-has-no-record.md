# A call whose party dials again from another home site can have no record

Status: mended

**Since then.** No relay is chosen to keep a record, so the homes no longer matter. The case `stock/another_home.py redial` passes. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** With no fault, one party of each of 15 WebRTC calls dialled again, with a new credential for the same call that named another home site. The calls went on for two minutes.
Three had no record 115 s after their end, the same three in every run. With the old credential all 15 had one.

**Cause.** Each edge chooses the record's two keepers by the homes in its own party's credential (`keeper_sites` in `relay/edge/history.rs`). Those then differ, so the site that is to count the call may get only one half.
The three calls were not traced one by one.

**Tried.** The keepers were chosen among all sites, by the call's hash alone. Then all 15 calls had one record, in one run. It was left out for two reasons.
By the code, an earlier edge would then disagree with a new one about most calls, so an upgrade would lose far more records than this bug does. And the record of a call between London and Paris was kept in Sydney.

**Not tried.** The edges could tell each other the homes that the call began with, which needs a new field in leg states and tickets.

**Tests.** The case `stock/another_home.py redial`, which is expected to fail.
