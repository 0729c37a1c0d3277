# A stall of 45 ms moves floating addresses

Status: mended.

**Found by** a tester of the sweeps' failing worlds, in 0.3.0. [The report](../../experiments/why-the-sweeps-fail.md) has the method.

That is a usual stall of a virtual machine, and each move costs every call there about 0.1 s. With stalls of up to 48 ms twice a second and no fault, **no call is usable.** Without floating addresses the lab's like world keeps all.
The patch waits 30 ms more (`floating/heir.rs`). It mended all 8 such worlds among the fresh seeds. After a real crash, 98.5% of the calls hit stayed usable, against 99.2%, and loss rose from 0.12 to 0.21%.
**It covers stalls only up to 50 ms, which is the most that the sweep draws.** At 60 ms 26 calls of 60 are usable, and at 100 ms none. So make it a setting. Learning it from the holder's past stalls did worse: 43 of 60 at 48 ms.
After such moves, packets also went to and fro between the two relays for 1 to 4 s (810171 and 810186, floating). I did not trace that.
With stalls of up to 100 ms, **reservations are still held 90 s after the last call,** in 12 runs of 12 (floating-keeps-reservations). Ended calls are resumed at every move. By the code, `Usage::idle` is not recorded under 3.5 s, so each move restarts it. I tried no fix.

**Fix.** An heir now claims 65 ms after its holder's last report, and not 40. That report may have left 10 ms before the stall. A holder that wakes also reports as soon as its first probe is back, and not 10 ms later, so 25 ms more are enough where the trial took 30.
An address goes back after 10 s as before, but that doubles, up to 80 s, each time the same process loses it again within ten minutes.

**Cost.** A crash loses 25 ms more of media. In the histories 20 crashes lost 78 packets of 20 ms, where the limit had been 60, and the longest gap is 121 ms. Four stories that pinned the old times were moved by that much or less.
A stall of 60 ms or more still moves an address.

We looked for a way to wait longer and lose no more. The heir would have to know that the holder has sent nothing, so the holder would have to stop whenever its heir is silent. Then each stall of an heir would delay media, so it was not built.

**Tests.** `stalls_of_50_ms_move_nothing_and_lose_no_packet` and `an_address_returns_later_after_each_needless_move_but_soon_after_a_restart` in `core/floating/tests/histories/stories.rs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `worlds/small_world.py floating-among-stalls`.
