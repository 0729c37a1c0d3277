# A voucher lets a call that has hung up be admitted again

Status: open

**Found by** a tester.

**How it showed.** A call's issuer was removed, and it hung up. 75 s later both parties started from copies of their state files, and were admitted. Their tokens should have been void.

**Cause.** [A voucher](bug-a-removed-issuers-call-is-lost.md) is good for five minutes, and `TicketSealer::honours` knows nothing of the hang-up. Its holder could also have kept the call up. A denial stops both.

**Still to try.** Relays could remember a vouched call's hang-up for as long as its vouchers last. That would not outlive their restart.

**Tests.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `media/revived_by_a_voucher.py`.
