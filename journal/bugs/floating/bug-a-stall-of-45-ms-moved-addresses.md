# A stall of 45 ms moves floating addresses

Status: open.

**Found by** a tester of the sweeps' failing worlds, in 0.3.0. [The report](../../experiments/why-the-sweeps-fail.md) has the method.

That is a usual stall of a virtual machine, and each move costs every call there about 0.1 s. With stalls of up to 48 ms twice a second and no fault, **no call is usable.** Without floating addresses the lab's like world keeps all.
The patch waits 30 ms more (`floating/heir.rs`). It mended all 8 such worlds among the fresh seeds. After a real crash, 98.5% of the calls hit stayed usable, against 99.2%, and loss rose from 0.12 to 0.21%.
**It covers stalls only up to 50 ms, which is the most that the sweep draws.** At 60 ms 26 calls of 60 are usable, and at 100 ms none. So make it a setting. Learning it from the holder's past stalls did worse: 43 of 60 at 48 ms.
After such moves, packets also went to and fro between the two relays for 1 to 4 s (810171 and 810186, floating). I did not trace that.
With stalls of up to 100 ms, **reservations are still held 90 s after the last call,** in 12 runs of 12 (floating-keeps-reservations). Ended calls are resumed at every move. By the code, `Usage::idle` is not recorded under 3.5 s, so each move restarts it. I tried no fix.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `worlds/small_world.py floating-among-stalls`.
