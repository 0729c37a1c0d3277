# A sidecar sent a dead connection's call to its port's next owner

Status: no fix is possible for what is left

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** A server with a port for each connection lost one without a `DELETE`. Five seconds later another call's connection had that port, and got 1,223 packets of the first call, until 29.4 s after the port had closed.

**Cause.** Media went to the selected pair for as long as consent lasted, which is 30 s. One function said both where media goes and whether the party stays on the overlay.

**Fix.** Those are two questions now. A server that has sent nothing for 0.5 s is checked, and gets no media once that check is 0.2 s overdue. Its own packets count as life only while it also answers the regular checks.
The party stays on the overlay for the 30 s, as before.

| not built | why |
|---|---|
| stop only when the regular check has failed | that takes up to 4.5 s |
| check every party at an address when another selects it | an SFU with one port would get 800 checks for each new party |

**Cost.** A server that only listens gets two checks a second, where it got one in three seconds. A dead one gets five a second for 30 s: repeats must not back off, or a server that was cut off would wait for the next.

**What is left.** The first 0.7 s, in which a closed port looks like a quiet server. The packets are encrypted for the old connection, and come from another port than the new one's. ICMP could shorten that on one host, and was not tried.

**Tests.** `the_port_of_a_server_that_has_died_is_sent_its_call_for_under_a_second`, which bounds what is left, and `a_server_that_was_cut_off_hears_as_soon_as_it_is_back`, in `crates/testing/attack/tests/sidecar`. The case is `sidecar/sidecar_calls.py port_of_a_dead_connection`.

**Closed** as a true limit: [an address changes hands](../../decisions/testing/twelve-limits.md#an-address-changes-hands).
