# A backlog that came in bursts was delivered seconds late

Status: mended

**Found by** a tester.

**How it showed.** After its TURN server was cut off for 1.5 s, pion's audio over TCP came up to 2.5 s old. After a pause of 8 s, on a nearly full uplink, it was 7.1 s.

**Cause.** A wait that had not fallen for 100 ms was forgiven, and TCP recovers in bursts that are a round trip apart. `Dating` (`daemon/src/tcp/arrival.rs`) also took any client for caught up after 2 s.

**Fix.** [A wait is forgiven only on evidence](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md). Both timers are deleted. Where `Dating` sees no end of a backlog, an answer or the timestamps show it to the TURN server.

**What it cost.** See that decision. By ICE over TCP, a backlog lasts until the party sends something short, such as a check or a report.

**Tests.** `a_backlog_that_comes_in_bursts_is_not_delivered_late` and `timestamps_show_that_a_connection_has_caught_up_where_the_shell_can_not` (TURN stories); `time_alone_does_not_end_a_backlog` (daemon). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/turn_backlog.py pion`, `cut` and `pause`.
