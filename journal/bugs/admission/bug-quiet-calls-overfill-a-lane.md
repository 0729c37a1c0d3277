# Calls that join with their cameras off overfill a lane

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** 130 video calls were admitted where 88 fit, and the lane was overloaded once they sent.

**Cause.** A reading of the processor is taken for the cost of all that is reserved, however little of it is sent.

**Tried.** Nothing. Each reading could be scaled by the packets reserved over those carried.

**Test.** Expected to fail: `load/quiet_calls.py video`, on six cores.
