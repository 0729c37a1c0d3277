# Calls that had given way were silent until the leader's next round

Status: mended.

**Who found it.** CI, on seed 10 of `moved-calls-give-way.toml`, after work on speed had changed the simulator's timing. The bug is older than that work.

**How it showed.** A relay lost 16%, and 24 calls moved to backups that crossed one link of 7 Mbit/s. Nine had gaps of 1.02 to 1.12 s, in audio too.

**Cause.** The leader found six video streams on the link, and made four of them and seven of audio give way. Two more video calls moved there just as it did so.
That left reserved streams that filled the link, behind a standing queue of about 100 ms. The audio of a call that [has given way](bug-a-call-that-gave-way-was-silent.md) shares the class of admitted video only while the queue is under 90 ms, so it got nothing.
The edge had told the leader of the newcomers at once. But the leader asks about a ledger only every 0.9 s, since the ledger counts revoked legs until their edges' next refreshes.

**Fix.** The leader keeps what a round left to each edge (`Remainder`). If the refreshes that are newer than the edges' answers put the link over its capacity again, the next round begins at once.
That holds only after a round that revoked primaries.

**Rates,** on seeds 1 to 300 of that world.

| build | promise 1 broken | a gap over 0.8 s | over 0.5 s |
|---|---|---|---|
| before the work on speed | 1 | 3 | 8 |
| after it | 2 | 3 | 7 |
| with the fix | 1 | 1 | 5 |

So the work on speed did not raise the rate. Counts so small do not prove that the fix lowers it either: the evidence is the trace, and the seeds that had the trouble.
The longest gaps of seeds 10, 100 and 154 fell from 1,122, 927 and 1,102 ms to 526, 492 and 505. Of the 300 runs, 269 have the same gaps, losses and usable calls as before.
In the other 31 the mean of the longest gap fell from 370 to 337 ms, and 82% of calls are usable either way.

**Cost.** Another question to each edge that holds the link. Sometimes it finds nothing to revoke, as when a refresh crossed the revocation.

**One seed is worse.** Seed 98 went from 442 to 1,596 ms. Its early round was right, with four video streams still on the link. Then callers changed site, and two calls starved where later rounds found nothing to revoke.
That was not traced further. It belongs to [what is left](bug-a-call-that-gave-way-was-silent.md): a call that has given way gets only what others leave. Expected to fail: `known_issue_a_call_that_gave_way_starves_once_callers_change_site`.

**What failed.** The first guess was that the 90 ms counted the queue of lower classes too. It does, but admitted video alone was over that.
The first fix took a refresh for news only if its load had changed. On seed 154 two streams gave way and two came, so the load was the same, and a gap of 1,032 ms remained. It now goes by the refresh's time too.

**Tests.** `calls_that_overbook_a_link_just_after_a_round_give_way_at_once`, in `crates/core/leader/src/preemption.rs`, fails without the early round. The test after it holds that a ledger which is merely out of date causes none.
