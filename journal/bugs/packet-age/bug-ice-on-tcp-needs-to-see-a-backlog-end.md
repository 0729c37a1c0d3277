# By ICE on TCP, media is lost until a backlog is seen to end

Status: open

**Found by** the random stories of a last mile, with the model of TCP that the TURN server's stories have.

**How it shows.** If the shell dates a connection's input to the start of a stall for good, 24 seeds of 100 lose timely packets. Nothing comes late or twice. It has not been seen on real processes.

**Cause.** The agent believes the shell's date, and ignores echoes that seem to have waited. It relies on its challenges to draw a short segment, which ends the backlog for the shell. A TURN server also goes by echoes and timestamps.

**Fix.** None has been tried. The same date also decides what proves a party's address, so the TURN server's rule can't just be copied.

**Tests** (relay stories). `nothing_comes_late_or_twice_on_tcp_if_the_shell_never_sees_a_backlog_end`. Expected to fail: `known_issue_media_is_not_back_by_ice_if_the_shell_never_sees_a_backlog_end`.
