# Revoking a proxy's certificate

## The problem

Every certificate of a cell's authority opened all three ports of its stores, for ever. So the thief of a proxy [could delete mail](../../bugs/security/bug-a-proxys-certificate-deletes-mail-unseen.md) after its removal, and the runbook said to replace the cell.
Stores have no directory, and the directory has no certificates. Those of `6a4c57e6` name only a relay's number, which a later relay may get.

## The options

Only the last was built.

| option | why not, or why |
|---|---|
| The operator signs a revocation list, and copies it to the stores | A step that can be forgotten. A second operator's folder has neither the certificate nor the authority's key |
| etcd's own users and roles | They close the client port at once, but not Raft's port. They add a check to every request, and state to a log that the gate amends |
| The gate ends TLS, and passes the bytes on | Every request would cross the gate's one thread, and a paused gate would stop a sound etcd |
| **Proxies tell the stores, through the cell** | No command changes, and it covers certificates that were made earlier or by hand |

## How it works

Each proxy writes a *notice* into the cell when its directory changes, and every 30 s: its own certificate's serial number, the cell's proxies, and all relays that the fleet has removed (`etcd/access.rs`).
A relay is known by its name and generation. `meshline fleet` now makes that the serial number too, which covers a proxy that never reached its cell.

Each store watches those keys, keeps what it learns on its disk and in the cell, and gives etcd a revocation list for both ports (`store/revocation.rs`). Its gate checks the same list.
etcd reads that list only at a handshake. So the stores restart it, 4 s apart, each while both others serve or else after a minute. A cell that has revoked nothing runs as before.

## Traps

| first idea | what was wrong |
|---|---|
| The latest notice counts | The thief writes one too. So what a store knows only grows, and a revocation is for good |
| Know a relay by its key | A routine change of keys keeps the certificate, and would have shut the proxy out |
| Revoke whatever a removed relay had | Operators may give all proxies one certificate. So no notice revokes its own writer's |
| Take any directory's word | A new relay starts from a draft, whose removals may never be published |

## What is left

[Proxies now remember too](../mailbox/who-remembers-a-revocation.md), and the stores log each removed proxy by name.

- Notices are not signed. Until he is shut out, a thief can have honest proxies revoked, just as he can delete mail. The cell is then down, which shows, and must be replaced.
- A certificate from before, whose proxy never reached the cell with this version, is not known. The stores then log no revocation, and the runbook says to replace the cell.
- A proxy that is listed again with `--readmit` needs a certificate with another serial number.
- A store with an empty disk asks the other two before it starts etcd. If neither answers, it learns from the cell's log once it has caught up.
