# After the steps for a stolen relay, a party that was away got none of its acknowledged mail

Status: mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** A party was admitted and killed, and three messages for it were acknowledged. The operator then followed steps 3 and 5 of [the runbook](../../../docs/operate/runbook.md#a-stolen-relay): a new fleet secret, a new issuer, and a denial of the old one.
The party returned with its state, and got none of the three, in 3 runs of 3. It heard nothing for 60 s, was then refused as `expired`, and had not ended after 75 s.
With the fleet secret kept, it got all three and ended settled (2 of 2). It also got them with a new secret, if its token had only expired.

[The manual](../../../docs/use/control.md#void-tokens) says that a token whose issuer was removed can still collect its messages. The minting service does not renew such a token, so an app that relies on it had no way to that mail.

**Cause.** A former issuer's token [reached the mailbox only with a ticket](../../decisions/call-control/a-void-token-finishes-only-its-own-record.md), or for a page its stored proof. The fleet secret seals both.
The runbook keeps the old secret for a minute, and mail waits for a day.

**Options.**

| option | result |
|---|---|
| Keep a denied issuer listed for a day, if only a relay was stolen | Not built. `deny --issuer` takes only a former issuer, and relays of 0.3.0 would ignore the denial |
| Keep the former secret's seal for a day, only to collect | Not built. A thief of both keys could plant a goodbye in any call whose name he guesses, and a host that joins later never had that secret |
| The party proves the call's secret | Not built. It alone tells a party from a thief who saw its token, but no released client can do it |
| The record has its token's digest, and that is enough | Not built. Signatures are deterministic and a token has no random claim, so a thief of the issuer's key who guesses every claim has the same token. Until now the ticket kept him out |
| The same, but only once the secret under which that token first wrote has gone | Chosen. A theft of the issuer's key alone changes nothing |

**Fix** (`edge/src/origins.rs`). An edge stamps each write of a record with eight bytes of the token's digest, and a name for the secret that seals. The store keeps the first such name for as long as the token stays the same, since a page keeps its first proof.
When a former issuer's token shows a ticket or proof that no listed secret opens, the edge asks the mailbox for that stamp, and lets the token collect if it matches. The stamp reaches no party. Clients are unchanged.

**Cost.** About 17 bytes in each write of a record and in each ledger. Such a party needs one more fetch, and its own next try. A lane asks about 1,024 legs at a time, each at most twice a second until it is answered.
A page that shows a proof now has its former issuer's signature checked first, and no longer after the proof.
Whoever has a copy of the very token, as the thief of a relay may, can finish that party's record after the rotation. He could before it, too.

**Upgrades.** Relays and proxies of 0.3.0 drop the stamp. A record that was last written through one still needs a token of a listed issuer.

**Tests.** `it_also_collects_after_the_secret_that_sealed_its_ticket_has_gone` and `a_record_stands_in_for_a_ticket_only_for_its_very_token_and_once_its_secret_has_gone` among the relay's stories, and on real processes `a_page_collects_after_both_its_issuer_and_the_secret_of_its_proof_have_gone`.
The tester's case is `runbook/mail_after_a_new_secret.py theft`.
