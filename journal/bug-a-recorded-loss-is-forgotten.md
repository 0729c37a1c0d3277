# A recorded loss is forgotten after clocks were wrong

Status: open

**Found by** a tester.

**How it showed.** A restore lost mail, and a first receiver was told. After the clocks had been wrong, and were right again, a second got no mail and no error.

**Cause.** `dispute_future_dates` (`mailbox/src/etcd/history.rs`) never withdraws a dispute, and `bring_back` trusts one of any age. `begin_after_call` writes `lost_call` only if `vouched` is ahead as the loss is found, and not if the gate recorded it.

**Still to try.** This is untried. Record the latest vouched `since` as a floor with every loss, and have `bring_back` respect the proxy's own. Withdraw a dispute when the clock no longer supports it.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/loss_forgotten.py in_turn` and `restores/loss_forgotten.py set_right`.
