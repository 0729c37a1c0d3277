# A call that a fault had displaced did not get its video back

Status: partly mended

**How it showed.** 20 of the 49 seeds that broke the fourth promise in the first sweep, and about ten of the second's. A call goes home when its site is back, or returns from a partition, and has minimum video for seconds, or until it ends.

**Causes and fixes.** There were five.

| cause | fix |
|---|---|
| A displaced leg gave up its route, and new calls were given it | It *claims* what it no longer holds of its old path (`relay/edge/way_back.rs`). New calls must fit beside all claims and places at home. Admitted calls need not, and a claim is in no ledger's total |
| Callers without video stayed away for 5 to 8 s, on the link or at the site that it needed | [They are sent home](bug-guests-overbook-a-site.md) |
| Calls that had been spread over several paths all asked for the direct one | A leg that comes home asks first for the path that it had |
| What was kept for its change of edge counted against its own request, at the far site, for 3 s | The request of a leg that has lost its route replaces that |
| It took another path only if a backup fitted too | It takes the path, and looks for a backup afterwards |

On the same timing as before, 19 of those 49 seeds now pass, and 13 of the second sweep's 75. They were chosen for having failed, so that overstates the gain. The whole sweeps have not been run again.

**What it cost.** New calls are refused for the sake of calls that are away, for as long as their home is dark and up to 20 s more. The test's world admits four calls where it admitted five.
On 900 fresh sweep seeds from 74,000,000, an early form of these fixes refused 7,128 calls where 7,125 were refused before. Five seeds broke this promise both times.
A claim travels as a backup for a shared risk that no directory has, so refreshes keep their format.

**What is left.** A claim does not keep other admitted calls out, so two faults close together can still leave a call with no room (seed 73004414). Seed 73002348 comes and goes with timing, and was not traced to the end.
They are `known_issue_a_second_outage_takes_the_room_that_a_call_needs_at_home` and `known_issue_a_call_lacks_video_after_its_only_relay_was_drained`, in `sim/tests/degraded`.
Nothing is claimed for a call that began away, or whose token guessed a home wrongly. `known_issue_a_call_that_goes_home_finds_its_way_there_full`, in `sim/tests/degraded`, still fails on some seeds.

**Tests.** `a_call_that_is_away_keeps_new_calls_off_its_way_home` and the three after it, and `a_call_without_a_reservation_takes_a_path_that_has_no_backup`, in `sim/tests/found/admission.rs`.
