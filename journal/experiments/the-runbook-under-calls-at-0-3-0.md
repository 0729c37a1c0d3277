# The runbook's procedures under calls, at 0.3.0

A tester who wrote none of it followed the runbook on real processes at `bf85ed7c`, and read the code behind it. The scripts are in [`tests/outside/findings/runbook`](../../tests/outside/findings/runbook).
The fleets shared two cores of a very busy machine, so **this is not peak load.** Each procedure by itself held. Most bugs took two procedures together, or one and a fault.

## What broke

| bug | it takes |
|---|---|
| [Acknowledged mail is out of reach](../bugs/call-control/bug-a-new-secret-shuts-out-a-former-issuers-party.md) | the steps for a stolen relay |
| [A ringing party is refused](../bugs/call-control/bug-a-new-secret-ends-a-late-ringing.md) | a new fleet secret, and a restart |
| [TURN clients get only dead servers](../bugs/turn/bug-a-new-minter-names-a-dark-sites-servers.md) | a minting service that starts while a site is dark |
| [A crashed host can't restart](../bugs/directory/bug-a-rotation-keeps-a-crashed-host-down.md) | a new secret in the operator's folder |
| [The same, for five minutes](../bugs/directory/bug-a-paused-registrar-keeps-a-crashed-host-down.md) | a paused `enrol` |
| [`trace` denies a call whose record is on disk](../bugs/records/bug-a-new-name-hides-a-hosts-records.md) | a restart of `relay --join` |
| [A cell is down for 3.6 to 5.6 s](../bugs/mailbox/bug-two-stores-restart-together-after-a-revocation.md) | a proxy's removal while one store is paused |
| [A listed proxy stays shut out](../bugs/mailbox/bug-an-undone-removal-leaves-a-proxy-revoked.md) | `publish --after-theft` |
| [No certificate is revoked](../bugs/mailbox/bug-revocation-stops-in-an-old-fleet.md) | 200,000 earlier removals |

## What held

`tour.py` runs six relays at three sites, a cell with TLS, `enrol` and the minting service. Three long calls carry audio and messages. Every two seconds or so another caller leaves three messages, which are collected after the procedure.

| procedures, in this order on one fleet | longest gap | waiting mailboxes | the long calls' messages |
|---|---|---|---|
| A backup, a proxy's key, the admin secret, the publisher's key, a proxy's removal, each store emptied in turn, and the fleet secret. Relays crashed between steps | 0.17 s | 126 of 126 collected | not judged |
| A backup, the issuer's key, a restore from one store's backup, a new cell, retiring the old one, and three drains. Relays crashed between steps | 0.19 s | 125 of 125, apart from the restore | 4,284 of 4,284, once and in order |
| A proxy's removal, all stores stopped together, all stores killed, going back to 0.2.1, a relay's key, and the upgrade | 0.06 s | 212 of 212, and no doubt | 4,794 of 4,794 |

After the restore, each receiver that lacked a message was told. The first run was stopped early: it removed an issuer while mail waited for parties that had never joined, which the runbook forbids.

- **Six WebRTC calls** outlived their fleet secret and their issuer, and then a restart of each relay, by SIGTERM and by SIGKILL (`stock_tour.py`). No gap was over 0.11 s. `deny --user` and `deny --issuer` then stopped them within a second.
- **An expired token** collected its mail after a change of the fleet secret, in the library and in a page.
- **A relay that was down during a denial** served neither that user's WebRTC calls nor her TURN allocations when it returned, even while it was cut off.
- **The package's units,** by `strace` only. A relay with two lanes, `[tcp]` and `[turn]` made 69 kinds of system call besides the commonest, and a store with its etcd 75. `@system-service` allows them all. They used only the allowed address families, and no memory that is both written and executed.
- **0.2.1's `relay --check` and `fleet`** took a folder with `[turn]` and a cell, once `floating=` was out.

## Leads

All are by reading, unless it says otherwise.

- The package itself was not built or installed, and no unit ran under systemd.
- A store that goes back to 0.2.1 forgets all revocations, and the changelog's steps do not say so.
- A page's stored proofs should be lost with the fleet secret, as the library's are. That needs a browser, since a page under Node is never admitted.
- A party that was never admitted gets no mail once its issuer is removed (seen, as a page). The journal knows that, but the manual's "Void tokens" names no such limit, and the minting service can't renew its token.
- After a change of the fleet secret, an expired party of the library got its mail at once, but ended only after 60 s (seen once).
- A minting service that can reach no relay goes on with its old directory, and its `/readyz` succeeds.
- A removed proxy that still runs may be able to vote in the check after a cold start, in place of a listed one.
- `deny --call` for a TURN call denies a pair of relayed addresses for good, whoever gets them later.
- With `enrol` down, SIGTERM should take an ephemeral relay 25 s or more, where the runbook says 5.
- Not tried: proxies that share a certificate, the minting service's avoidance of full relays, and a change of `turn.secret`.
