# Raising `memory_s` hid a loss

Status: mended

**Since this was written.** What was left needed proxies from before `61ee3f41`, which no longer run beside this one.

**Found by** a tester.

**How it showed.** A call's acknowledged mail expired, and then its ledger. The operator raised `memory_s`, and the receiver's token was minted again. It ended `settled`, with no error.

**Cause.** A proxy vouched for a call for its present `memory_s`, though the ledger had been kept by the former.

**Fix.** Each proxy notes in `cell-N.memory` when its own was raised, and from what. A call from before goes by that. A second tester showed that two raises then reported a false loss, so older calls go by the least that it has ever been.

A proxy knows only its own past, so one that was new, or had lost that file, still vouched by its present value. Now each write of ledgers also keeps the start of the latest call under the key `e memory` with the writer's value, and a call goes by the least that it or a later one has used.

**Cost.** One small put more in each batch, and one read a second at a proxy that serves calls whose tokens have expired.

**What is left.** Earlier versions did not write that key, and a ledger that has expired leaves no trace. Nothing tells a proxy of a value that only they used, unless its own file does. So upgrade the proxies first, and raise `memory_s` later.

**Tests.** `a_new_proxy_judges_a_call_by_the_memory_that_its_ledger_was_written_under` and `a_call_is_judged_by_the_least_memory_that_it_may_have_had`. Among [the findings' cases](../../../tests/outside/findings/README.md): `limits/memory.py`, whose case `memory-raised-at-the-upgrade` is expected to fail.
