# A void token finishes only a record of its own

**The problem.** A denied party must record its goodbye to collect its mail, so edges passed on the goodbye of any denied token. The mailbox could not tell whose record that replaced.
So a denied user [took her successor's mail and ended the call](../../bugs/security/bug-a-denied-user-ends-a-call-that-was-handed-over.md), with no fault.
For the same reason a former issuer's token was allowed nothing, and its party [got no mail](../../bugs/call-control/bug-a-removed-issuers-party-gets-no-mail.md).

**Options.**

| who decides | result |
|---|---|
| The edge, by a ticket alone | Built earlier, and undone. A ticket shows that its holder was in the call, and not that nobody has come since |
| The library, by the record that it reads | Not built. The record does not name users, and earlier libraries would keep the bug |
| The store, by a stamp that the edge puts on each write of a record | Chosen. The edge knows that the token is void, and the store's compare-and-swap who wrote last |

**The rule** (`wire/src/holder.rs`, and one condition in `mailbox/src/rules.rs`).

| the token | may replace a record of |
|---|---|
| its user is denied | the same user |
| its issuer is denied, or was removed and no edge vouches for it | the same user and issuer, by a token that expires no later |
| any of them | nobody, if there is no record |

Any other write gets `Barred`, and that run ends at once. It also forgets its goodbye, since its successor may be given the same state.

A former issuer's token that nobody vouches for is answered `expired`, and not `denied`. The library takes an expiry for no goodbye, which is what the undone attempt lacked.
A thief of the key can sign for any call, so such a token reaches the mailbox only with something that a relay has sealed: a ticket of its leg, or for a page the `joined` proof, which it now stores.
Once the secret of that seal has gone, [the record stands in for it](../../bugs/call-control/bug-a-new-secret-shuts-out-a-former-issuers-party.md).
An edge first waits 10 s for a voucher, unless the issuer is denied.

**A first trial** had the stamp and the condition, for the library only. On real processes:

| case | before | the trial |
|---|---|---|
| a denied user runs again while her successor is away | she gets 3 messages of 3, and the successor none | none, and 3 |
| a removed issuer's party returns with its state | 0 of 3, `lost` | 3 of 3, settled |
| a denied issuer's party does | 0 of 3 | 3 of 3 in 0.6 s, but it ended only after 60 s |
| an old token runs beside a renewed call, three ways | no harm | no harm |

**What the trial lacked,** or had wrong:

- A page's socket was a way round the rule. A page's summaries are now stamped too. Its other entries have claims of their own, so the ledger keeps the holder beside the claim, and not in it.
- A removed issuer's page collected, but ended unsettled after 25 s, since its goodbye is an entry with a message. The relay now says that it stores none, and the page hangs up by a summary.
- The 60 s came from `Detached`. Each one made the caller attach again, and so believe for another 0.4 s that the other party was there. An unvouched session is no longer told that.
- It compared only issuers. A stale device would then have replaced a live one whose later token has the same issuer, where before it got no session at all. So the stamp has the expiry.
- It let a denied user through if the call was denied too, and a denied issuer's token while an edge still vouched for it.
- The denied run lingered for a minute. An edge gave the mailbox's answers only to the leg's live session, so beside her successor she would not even have had the rejection. Both sessions get them now.
- A relay that has taken a token for unvouched answers its caller, who so never gets to its last resort, the voucher. The library now shows that to any relay that has said `expired`. Earlier libraries don't, and [lost calls](../../bugs/failover/bug-a-token-was-found-void-before-its-voucher.md) until relays waited for that hello.

**Cost.** About 20 bytes in each write of a record and in each ledger. No request is added.

**Upgrades.** A relay of 0.2.0 or `6a4c57e6` drops the stamp. A record without one is treated as those did: a denied token may finish it, and an unvouched one may not. So the rule holds once the edges and the proxies are upgraded.
Such an unvouched run at first got `Barred`, and so ended as `superseded` though nobody had replaced it. It now gets `Void`, and ends as `refused`, which is true whoever wrote the record.
To let it through would have given a successor's mail away. Test: `a_party_whose_record_an_earlier_relay_wrote_is_refused_and_a_new_token_collects`.
Earlier libraries and pages can't read `Barred`. They get no mail, and end when they give up.

**What is left.** A denied user can still fetch the sealed mail, and knows the call's secret, so a changed client could read it. It can take nothing away. Only a new call has a new secret.
A former issuer's party without its state, or one that was never admitted, has no ticket, and needs a token of a listed issuer.
