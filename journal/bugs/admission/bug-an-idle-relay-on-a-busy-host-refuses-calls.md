# An idle relay on a busy host refuses calls

Status: mended

**How it shows.** In the tests of `cli/tests/fleet/churn.rs`, a new call is refused for `capacity`, though the fleet carries only a few. It happened in 2 of 18 runs of a fleet that trebles and shrinks back, and in all three runs of 1,000 hosts, after 1,585, 416 and 776 calls.
The machine's load was 100 to 270, on 32 cores. A fourth run of 1,000 hosts, at `7bbfd4d3` on a less crowded machine, passed in 977 s.

**Cause.** Other processes kept lanes off their cores, for up to 240 ms at a time. In each of the four runs whose logs were read, a relay said that it "sheds load", being 90 ms behind or more. It then takes no call for 2 s, and its refusal is final, though a sibling may have time.

**Tried.** A lane that was preempted just after it had emptied its socket counts that as a backlog. `7e98b75c` changed that, and was undone, since no gain was shown: one failure of each test came after that change, and twenty busy loops on the relays' core made neither program shed.

**Fix.** Shedding no longer closes a lane that is under 10% busy and has under 2,500 packets a second (`Processor::is_nearly_idle`). Its calls can't be the cause of its backlog, so refusing more would protect none. A lane with more work still refuses for 2 s after it has shed.

**Test.** `a_stall_of_its_host_closes_a_relay_only_if_it_has_work` (relay stories). The run of 1,000 hosts was not repeated.
