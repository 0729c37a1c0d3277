# The operator's tools in 0.3.0 (`bf85ed7c`)

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

The cases are in `tests/outside/findings/autoscaling`. All use `tests/rig`, and most use `scaling.py` beside them. Each control exits with 0. None was run on 0.2.1, which has no `relay --join` and no revocation; the code behind finds 4, 6 and 10, and the choice of voters in 5, is the same there. Paths of code are under `crates/runtime/` unless they say otherwise.
"The usual fleet" is that of deploy.md: three permanent hosts at three sites, a running `enrol`, and hosts of `relay --join`.

- 1: [`relay --join` erases a confirmed denial that only overruled relays had, and the user gets in](../bugs/directory/bug-a-join-erased-an-overruled-denial.md)
- 2: [The stores log that a stolen proxy's certificate is revoked, and it still opens them](../bugs/security/bug-a-revocation-was-logged-falsely.md)
- 3: [`deny --wait` exits with 0 while a relay that `enrol` has forgotten carries the denied user's call](../bugs/security/bug-a-forgotten-relay-missed-a-denial.md)
- 4: [Two joins from one address panic `enrol`, which then runs on and does nothing](../bugs/directory/bug-two-joins-at-one-address-panicked-enrol.md)
- 5: [One permanent host that is down for 30 s makes ephemeral hosts most of the voters. If they crash, they can't start again, and the fleet admits no calls](../bugs/directory/bug-crashed-ephemeral-voters-could-not-start.md)
- 6: [After any change of a capacity, sites with no relay stay first among the neighbours, and credentials name one relay](../bugs/directory/bug-credentials-named-one-relay-beside-empty-sites.md)
- 7: [The runbook's steps leave a stolen host of `relay --join` in the fleet](../bugs/security/bug-a-stolen-host-joined-again.md)

## 8. A restore of a cell undoes the revocation of a removed proxy's certificate

The same bug as [the one that a restore showed](../bugs/security/bug-a-restore-undid-a-revocation.md), whose case is `revoked.py restored`.

**Promise.** "Removing the proxy revokes that for good" (mailbox.md; P274).

**Trigger.** The cell is backed up. A proxy is added, and later removed. The cell is restored as the runbook says.

**Seen.** 2 runs of 2. Before the restore the certificate opened no store. A minute after it and `renew`, it opened etcd at all three, and `status` was clean. With a backup from while the proxy was listed, it opened none.

**Cause.** `mailbox/src/etcd/access.rs`, `Notice::learn`, revokes only the serials of `holders`, and a proxy's notice has those only of present proxies. The directory still names the removed relay.

**Fix.** Have the directory record removed proxies, and revoke their derived serials. By reading, the same is lost when all three disks are empty, and for a certificate of 0.2.1 when the backup is from before the upgrade.

- 9: [A restart of `relay --join` undoes a rotation of the fleet secret, and `status` shows nothing](../bugs/directory/bug-a-restart-undid-a-rotation.md)
- 10: [The dead relays of an ephemeral site can stay listed for good](../bugs/directory/bug-a-dead-site-stayed-listed.md)
- 11: [A host whose first join was not confirmed can run unlisted for good](../bugs/directory/bug-an-unlisted-host-never-exited.md)

## Smaller things

- deploy.md says that `relay --join` "exits with 1 if it can't join". With the registrar down it exits with 2.
- If a dead proxy is taken out while one store is down, as mailbox.md advises, the other two restart etcd a minute later. One message then waited 7.6 s for its acknowledgement. The table of pauses does not say so.

## Leads

- **Revocation stops in an old fleet.** Each notice holds every relay that was ever removed, and probably outgrows etcd's largest request. With 200,000 removals written into the directory's record by hand, a removed proxy was not revoked and nothing was logged. With 100,000 it was. One run each. An autoscaler adds one for each host, and the directory holds about 600,000.
- After a revocation, two stores that are both past their turn restart as soon as the third serves, and so perhaps together (`drop_connections_in_turn`). By reading.
- If proxies once shared a certificate and one keeps it, removing another revokes it through a third proxy's notice. By reading.
- `is_near` allows for a site to double. After one grew from 2 relays to 20, three WebRTC calls of 12 with older credentials took 1.3 s to connect, and not 0.2. If the neighbours grow too, some may never connect.
- `trace` does not warn that relays which have left took their records along. By reading.
- A paused registrar holds a crashed `relay --join` for up to 300 s before it goes on. By reading.
- The minter's avoidance of full relays was not shown either way. A relay of 20 Mbit/s, given ten video calls, moved them to its siblings and never called itself hot. The tenth call was not admitted, and I did not find why.
- Not tried: 0.2.1's example apps.

## Held

- **Upgrade from 0.2.1 and back,** one process at a time, with both versions' `connect`, `mint` and `deny`. Five relays and a cell with TLS: 4,224 messages once and in order, 16 of 16 waiting mailboxes collected, and all denials at every relay. Seventeen relays, whose link becomes a mesh: 7,356 messages, and all denials. Gaps were under 0.25 s except while the checker itself stalled. Both versions' `trace` read the records.
- **Going back with packed mail,** with one proxy kept, in both orders and with both packages: 644 calls of pages, none wrong.
- **State files** of `connect`, from each version to the other after SIGKILL and SIGTERM: 24 restarts, nothing lost or repeated.
- **Pages in Chromium,** of both packages, reloaded into each other eight times in a mixed fleet: audio and all messages came.
- **A mixed fleet with 17 TURN and ICE calls,** through a cut link and three kills: no gap over 0.5 s.
- **An autoscaler for two minutes,** with joins, SIGTERM, kills, restarts and kills of `enrol`: 21 denials kept and enforced, 73 of 73 calls admitted, no gap over 0.4 s in six, and nobody listed wrongly at the end.
- A relay that has left, and drains its TURN allocations, still gets a later denial.
- WebRTC calls outlived their site's growth from 2 relays to 20, and their edge's death after it (under 0.1 s).
- The minter with an empty, a drained and a refilled site: new, old and renewed credentials all connected.
- Each version's `relay --check` and `fleet` take the other's files.
