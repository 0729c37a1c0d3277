# A sidecar's held renewal undid a later request

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** A renewal that also named the server waited for a paused edge. A new connection took the party over meanwhile, and got 200. The renewal then put the dead connection back.

**Cause.** The whole request was kept, and carried out when a relay took its credential.

**Fix.** A later request removes from the held one whatever it sets itself. The result is as if the two had run in the order of their arrival.
A queue would give that too, but a takeover would then wait up to 2 s for a renewal.

**Tests.** `one_that_waits_undoes_no_later_request`, in `crates/testing/attack/tests/sidecar/renewals.rs`. The case is `sidecar/sidecar_renewals.py overwrite`.
