# One proxy with a slow clock called a new cell in doubt

Status: partly mended

**Found by** a tester.

**How it showed.** Proxies with slow clocks reported a new cell as in doubt, while its messages were acknowledged. By the code, `enrol` would then renew it, and so give every running call an error.

**Cause.** A proxy asks whether a call that began now would be from before the founding, by its own clock. One proxy's word was enough for a renewal.

**Fix.** A cell that has recorded no loss is renewed only if more than half of the proxies that answer doubt it.

**What is left.** That proxy still raises `MeshlineCellInDoubt`, until its clock is set right or passes the founding. If most proxies are slow, that looks like stores whose clocks were ahead, and the cell is renewed.

**Test.** `one_proxy_with_a_slow_clock_has_no_new_cell_renewed` (`renew.rs`). It was not run on real processes.
