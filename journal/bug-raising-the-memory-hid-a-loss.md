# Raising `memory_s` hid a loss

Status: partly mended

**Found by** a tester.

**How it showed.** A call's acknowledged mail expired, and then its ledger. The operator raised `memory_s`, and the receiver's token was minted again. It ended `settled`, with no error.

**Cause.** A proxy vouched for a call for its present `memory_s`, though the ledger had been kept by the former.

**Fix.** Each proxy notes in `cell-N.memory` when its own was raised, and from what. A call from before goes by that. A second tester showed that two raises then reported a false loss, so older calls go by the least that it has ever been.

**What is left.** A proxy knows only its own past. One that is new, that has lost that file, or that is upgraded and raised at once, vouches by its present value. So does one for a call that began after it was raised and before the others were. The cell would have to keep the value, under a key that stores of earlier versions would take for damage.

**Tests.** `a_call_is_judged_by_the_least_memory_that_it_may_have_had`. Among [the findings' cases](../tests/outside/findings/README.md): `limits/memory.py`, whose case `memory-raised-and-forgotten` is expected to fail.
