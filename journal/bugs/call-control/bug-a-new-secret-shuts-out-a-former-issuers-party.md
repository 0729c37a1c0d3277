# After the steps for a stolen relay, a party that was away gets none of its acknowledged mail

Status: open.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** A party was admitted and killed, and three messages for it were acknowledged. The operator then followed steps 3 and 5 of [the runbook](../../../docs/operate/runbook.md#a-stolen-relay): a new fleet secret, a new issuer, and a denial of the old one.
The party returned with its state, and got none of the three, in 3 runs of 3. It heard nothing for 60 s, was then refused as `expired`, and had not ended after 75 s.
With the fleet secret kept, it got all three and ended settled (2 of 2). It also got them with a new secret, if its token had only expired.

[The manual](../../../docs/use/control.md#void-tokens) says that a token whose issuer was removed can still collect its messages. The minting service does not renew such a token, so an app that relies on it has no way to that mail.

**Cause.** A former issuer's token [reaches the mailbox only with a ticket](../../decisions/call-control/a-void-token-finishes-only-its-own-record.md) (`on_unvouched_message` and `post` in `edge/src/client.rs`). The fleet secret seals tickets.
The runbook keeps the old secret for a minute, and mail waits for a day. By reading, a page's stored proof is lost in the same way (`former` in `daemon/src/web/socket.rs`).

**Options that were weighed.** None has been built. The mail is still stored, and a token of a listed issuer collects it.

| option | what stands in the way |
|---|---|
| Keep a denied issuer listed for a day, if only a relay was stolen | `deny --issuer` and `denies_issuer` take only a former issuer, and relays of 0.3.0 would ignore the denial |
| Keep the former secret's seal for a day, only to collect | A thief of both keys could then plant a goodbye in any call whose name he guesses |
| The record has its token's digest, and an edge compares that | It is the safest. It needs a field in `Holder` and in `Records`, and the same step for pages. Any forged token then costs a fetch, and mail of 0.3.0 has no digest |

**Tests.**  Expected to fail: `runbook/mail_after_a_new_secret.py theft`.
