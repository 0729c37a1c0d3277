# A relay that lacked time for its calls on TCP did not know it

Status: partly mended.

**Found by** [pushing TCP and TLS past the peak](../../decisions/speed/tcp-past-the-peak.md).

**How it showed.** A lane with twice its work of TURN calls on TCP delivered half their packets, with gaps of up to 4.8 s, and shed nothing. With twice the calls that its core carries, a relay lost two thirds of ICE's packets.

**Cause.** Only input from UDP that was left unread counted as a lane's backlog. From TCP at most 1,024 frames could wait, and the rest stayed in the sockets. The connections' thread, which needs more time than the lane, had no measure at all.
So the relay took its own delay for its clients' queues.

**Fix.** Frames that a lane leaves unread are its backlog, and so is the lag of the connections' thread. The usual steps against an overload then follow. Up to 16 MB more may wait for each lane.

**What is left.** At twice its load such a relay still loses a third of ICE's packets, and TURN calls have gaps of over a second.

**Test.** `a_lane_is_overloaded_while_its_connections_thread_is_behind_with_calls_and_not_with_strangers`, in `tunnel/port.rs`. TURN's side of it is shown only by `meshline bench peak one-double-turn-tcp`. Expected to fail: `peak/at_peak.py tcp_overload`.
