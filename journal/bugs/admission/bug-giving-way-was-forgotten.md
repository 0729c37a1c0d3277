# A call that had given way got its rank back at its next edge

Status: mended

**How it showed.** 25 audio calls came back to a full link after their reservations had lapsed, and harmed nobody. When they resumed a second time, an admitted video call was degraded.

**Cause.** Their new tickets said that they had no reservation, but not that they had given way. So the next edge ranked their audio above admitted video, as after a failure.

**Fix.** Such a leg gets a ticket that has lapsed already. The format is unchanged.

**What it cost.** That ticket goes stale after 156 s instead of 300.

**Test.** `calls_that_have_given_way_do_not_get_their_rank_back_by_resuming_again` in `relay/tests/stories/overbooking.rs`.
