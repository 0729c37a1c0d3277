# Removing a dead proxy while one store is down takes the cell down for 5 s or more

Status: partly mended.

**Found by** a tester of call control and the mailbox, in 0.3.0. [The report](../../experiments/packed-mail-tried-from-outside.md) has the method.

**Promise.** When "a follower crashes", nothing is acknowledged for "under 0.2 s" (`docs/operate/mailbox.md`). The same page says "take a dead proxy out of its cell", and the runbook says of a store that is out: "Restart no other meanwhile".
The manual does not say that a removal restarts the stores. Only the journal does.

**Trigger.** One store and one proxy die, as with their site. The operator takes the proxy's line out of `hosts`, and publishes. A minute later both remaining stores restart their etcd, and each restart loses the quorum.

**Seen.** Nothing was acknowledged for 4.6, 8.8, 9.4 and 21 s in four runs of four (the last two on overloaded cores), in an almost empty cell (`removal.py down`, whose last line shows that the sender's side did not stall). Without the removal the longest pause was 0.6 s.
No message was lost. The pause is two starts of etcd, so a cell of some GB should be down far longer. That was not measured.

**Cause.** `store/gate/inside.rs`, `drop_connections_in_turn`: after `LONGEST_WAIT_FOR_TURN` it restarts though another store does not serve.

**Proposed fix.** Don't restart while that costs the quorum, unless the revoked certificate has a connection or the operator asks for it. Always start etcd with a revocation list, even an empty one, so that new handshakes are refused without a restart.

**Mended.** etcd always starts with a revocation list, so new connections are refused at once, and not only after the restart. A store that has waited for another waits for its place in the order again, so two no longer restart together.

**What is left** is the pause itself. A restart is the only way that was found to close a thief's open connection:

| option | why not |
|---|---|
| Never restart while a store is out | A thief with a connection could then delete mail for as long as that store stays out. That is a worse fault than a pause |
| Restart only if the revoked certificate has a connection | etcd does not tell. Addresses don't either, behind NAT or on a shared host |
| Take etcd's sockets by `pidfd_getfd`, and shut them down | The store's unit of 0.3.0 kills a process for that call, so a copied unit would stop all three stores together. Docker refuses it too |

Untried: have every proxy and gate connect again after a revocation, and restart only if an older connection is left on the client port.

**Tests.**  Among [the findings' cases](../../../tests/outside/findings/README.md): `mail/removal.py down`.
