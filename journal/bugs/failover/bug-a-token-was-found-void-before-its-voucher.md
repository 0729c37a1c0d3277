# A relay found a token void before its caller had shown its voucher

Status: mended

**Found by** the author of [the rule for void tokens](../../decisions/call-control/a-void-token-finishes-only-its-own-record.md), as a risk. A tester reproduced it before any release had it.

**How it showed.** An admitted call's issuer was removed, and a party's relays restarted with empty disks. The party ran for a second from its state file, and again 12 s later.

| library | relays | the second run |
|---|---|---|
| `6a4c57e6` or 0.2.0 | `6a4c57e6` | heard after 3.6 s |
| `6a4c57e6` or 0.2.0 | with the rule | `refused`, and the other party `lost` |
| with the rule | with the rule | heard after 2.6 s |
| any of the three | with the fix | heard after 3.6 to 3.7 s |

**Cause.** A relay took a token for unvouched 10 s after it first saw it, assuming that its caller had shown its voucher by then. The first run had not lived that long.
So the second was answered `expired` at once. A library shows its voucher only while no relay answers, so an earlier one never did.

**Fix.** The relay no longer assumes it. It takes a token for unvouched only in a hello that has a voucher, which has then failed. A library that has none shows a blank, which every relay since 0.2.0 can read.
An earlier library without a voucher gets no answer, as before the rule. A denied issuer's token is still answered at once, since no voucher would help it.

**Options that were not built.**

| option | why not |
|---|---|
| Begin the 10 s again after a pause | A caller that goes round many relays pauses too, and would never collect |
| Close the session once if it shows a fresh ticket | A party that has no voucher would wait 20 s for its mail |
| Put the voucher in the ticket | A new field, which a ticket from just before the removal lacks |

**Cost.** 17 bytes in the hellos of a caller that no relay has answered for 2.5 s. A token of over 1,083 bytes shows no blank, since a busy relay's cookie would no longer fit. After its issuer's removal it collects only with a stale voucher, or needs a new token.

**Tests.** `a_relay_does_not_answer_a_removed_issuers_token_until_it_has_seen_a_voucher_or_a_blank` (relay), and `operations/unvouched_too_soon.py` on real processes.
