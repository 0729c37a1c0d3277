# `route` showed a path for a site that was full

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** It showed a path and exited with 0, and the next audio call was refused.

**Cause.** `Relay::route_to` took nothing for full. Only the sites' leaders know what is.

**Fix.** The command rehearses an admission. It asks each leader on the route, whose ledgers grant the real request and take it back, and tries again round what was full. `plan` shares that code.
If a leader does not answer, the command names its site.

**Limit.** It does not know which edge a call would come to, and so leaves out that edge's processor time.

**Tests.** `route_shows_a_path_only_while_a_new_call_is_admitted` and `reports/a_drained_relay_counts_as_room.py route`.
