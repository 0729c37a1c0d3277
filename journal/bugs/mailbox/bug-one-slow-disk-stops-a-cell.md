# One slow disk stops the mail of a cell whose other two stores are healthy

Status: open

**Found by** a tester.

**How it shows.** One store's syncs take 0.5 s. If it leads, 2 to 20 messages are acknowledged in 90 s, and not 300. If it hosts a cold start, none is. With 0.3 s, or in a follower, the cell serves. Nothing is lost, and no answer is wrong.

**Cause.** A slow leader's heartbeats still get out, so etcd holds no election, and its gate only reports that it does not serve.
At a cold start, equal logs go to the first store, whatever has failed before. It wins the election, and so is given ten minutes to copy to its guest. The third store joins only once both others serve.

**What was tried.** A gate whose etcd led and had left a read unanswered for 3 s had it hand over (`MoveLeader`), if both other nodes knew a leader, and then rested for 10 s.
That worked in the one run of the case `leader`: 298 messages were acknowledged in 90 s. It was not kept, since it has no test and two risks were not ruled out.
A cell that is merely overloaded would change its leader again and again. And the lead could pass to a damaged database just before a snapshot, which [a rejoining store takes care to prevent](bug-a-snapshot-spread-damage.md).

**What is left.** To rule those out. For a cold start nothing has been tried: a host that does not serve in time could say that it is unfit, so that an equal log stands in.

**Tests.** Expected to fail: the cases of `restores/slow_disk.py`.
