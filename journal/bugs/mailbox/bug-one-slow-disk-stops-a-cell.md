# One slow disk stops the mail of a cell whose other two stores are healthy

Status: mended

**Found by** a tester.

**How it shows.** One store's syncs take 0.5 s. If it leads, 2 to 20 messages are acknowledged in 90 s, and not 300. If it hosts a cold start, none is. With 0.3 s, or in a follower, the cell serves. Nothing is lost, and no answer is wrong.

**Cause.** A slow leader's heartbeats still get out, so etcd holds no election, and its gate only reports that it does not serve.
At a cold start, equal logs go to the first store, whatever has failed before. It wins the election, and so is given ten minutes to copy to its guest. The third store joins only once both others serve.

**What was tried.** A gate whose etcd led and had left a read unanswered for 3 s had it hand over (`MoveLeader`), if both other nodes knew a leader, and then rested for 10 s.
That worked in the one run of the case `leader`: 298 messages were acknowledged in 90 s. It was not kept, since it has no test and two risks were not ruled out.
A cell that is merely overloaded would change its leader again and again. And the lead could pass to a damaged database just before a snapshot, which [a rejoining store takes care to prevent](bug-a-snapshot-spread-damage.md).

**Fix.** Each gate reads its etcd's mean time for a sync, and reports it. A leader hands over if that has been 50 ms or more for three looks, and four times another store's (`store/slow_disk.rs`).
Overload slows all three alike, so it moves nothing. Nor does a leader hand over while another store joins. A proxy uses a node last if its reads take twice as long as the others', and 100 ms more.

The case `leader` now has 293 to 299 messages acknowledged. At 1,000 calls a second, the cell stood still for about 5 s. In the four stretches of 5 s from 10 s after the fault, p99 was 116, 50, 103 and 731 ms.
On a host that was short of processor time it was 970, 241, 707 and 1,903, and 650 before the fault. With a slow follower, p99 over the whole run was 625 ms.

**The cold start.** A slow host took 40 to 70 s to serve, and the proxies' 10 s for their votes could run out meanwhile, which left the cell in doubt.
That wait now counts only time in which the cell answers. By itself that gave the first acknowledgement after 70 s, and none in 90 s in three runs of six.

So a gate times three syncs as it begins to wait. If each takes 100 ms, and both other disks are fit and quick, it says that it is unfit. They copy the end of its log and start, and it joins as a learner, with its own disk.
Earlier gates already understand that, so all three still agree on the host. In six runs of six the first acknowledgement came after 6 to 9 s. The slow store did not count as serving at their ends.

**Cost.** One more sync at each start. With two slow disks, or one beside an empty one, a cold start is as slow as before.

**Tests.** `one_slow_disk_is_neither_host_nor_guest_unless_it_is_needed` and `the_time_in_which_a_cell_does_not_answer_is_no_wait_for_a_vote` (mailbox), both cases of `restores/slow_disk.py`, and `meshline bench store --fault slow-leader`.
