# One slow disk stops the mail of a cell whose other two stores are healthy

Status: partly mended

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

**What is left.** The cold start. Since [each request has its own timeout](bug-a-cold-start-under-load-never-ended.md), the slow host does come to serve, and the third store joins. But that takes 40 to 70 s.
The proxies may also fail to vote within their 10 s, which leaves the cell in doubt: mail then flows, and none is acknowledged until `renew`. That came in one run of four.
A longer timeout for etcd's status did not help (in doubt in two runs of three), and was taken back. A host that does not serve in time could say that it is unfit, so that an equal log stands in. That was not tried.

**Tests.** `restores/slow_disk.py leader`, and `meshline bench store --fault slow-leader`. Expected to fail, within a few tries: its case `cold`.
