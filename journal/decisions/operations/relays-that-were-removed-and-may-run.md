# Relays that were removed, and may still run

Code: `operator/src/publish/departed.rs`.

**The problem.** The commands took a relay's removal for its end. A tester showed two ways in which it is not.
[One that was removed for silence](../../bugs/security/bug-a-forgotten-relay-missed-a-denial.md) carried a denied user's call, while `deny --wait` exited with 0.
[One that was removed as stolen](../../bugs/security/bug-a-stolen-host-joined-again.md) was restarted, and joined with a new key.

## A relay that is silent

These options were weighed by reasoning. Only the last was built.

| option | why not |
|---|---|
| The relay ends its calls after `--forget-after` without a lease | Five minutes without the voters would end every call at every ephemeral relay, on no proof at all. Relays of 0.3.0 would not do it, either |
| Never remove a silent relay | Credentials go on naming dead hosts, and a site runs out of numbers |
| **Record it, and have `deny --wait` ask it** | Chosen. No call is lost, and the command says what it knows |

A relay is not recorded if its host refuses the connection, or another relay takes its address. The first guess for how long to keep it was two days. But the minter signs tokens for up to a week, and a call may last a day more, so it is eight.
The price is that a fleet whose hosts often vanish without notice will seldom see `deny --wait` exit with 0. The message tells those relays from the listed ones.

## A relay that the operator has removed

| option | why not |
|---|---|
| The host makes no new key after such a removal | A container with an empty folder has no old key |
| Refuse the token for every new host | To tidy away one dead host would stop the autoscaler, and with it every site's growth |
| Refuse the address until the token's file is newer | Dates of files say little, above all for a mounted secret |
| **Refuse the address under the tokens that have been used** | Chosen. It needs only their fingerprints, which the registrar records as hosts join |

A registrar of 0.3.0 recorded no token. Until a host has joined at a later one, the date of the token's file decides after all.

A file that overrules the fleet from an older serial shuts nobody out. It lacks the hosts that have joined since, and they must be able to join again.

## The record

It is one line, `# fleet.voters.departed`. It is in the table `voters` because earlier commands carry that over, and earlier relays end the preamble at a table that they don't know.
Commands of 0.3.0 add nothing to it, and a registrar of 0.3.0 does not read it.
