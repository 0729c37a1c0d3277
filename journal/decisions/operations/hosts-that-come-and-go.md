# Hosts that come and go

Code: `daemon/fleet/joining`, `daemon/fleet/numbering.rs`.

**The problem.** Twelve joins at once took 64 s, since each was a change of its own. There was no way to leave but an edit beside the publisher's key. And a site was used up after 256 hosts.

## Leaving

| question | choice | why not the other |
|---|---|---|
| does SIGTERM mean leaving? | only after `join --ephemeral` | a relay can't tell an autoscaler from `systemctl restart`. A lasting host that stops does no harm now, since it is seldom a voter |
| what authorises it? | a signature by the relay's own key | the join token would have to stay on every host, and could remove any |
| drain first, or leave first? | drain, leave, and vote until the answer comes | a voter that exits first takes its vote along. Four of five can leave at once |
| who says that a host has died? | its neighbours *and* the registrar, for five minutes | the registrar alone would empty a site whose admin network is down |
| does the last relay take its site along? | no | the prices and capacities of its links would be lost each night |
| a new host at a dead one's address | takes that one out | clouds reuse addresses sooner than the dead are missed |

## Batches

Whatever waits while one change is confirmed goes into the next, so there is no timer. The directory is checked once for a batch, and once for each host only if that fails.
A host that is refused holds up no other.

## Numbers

The first guess was that a number needs a quarantine. It does not: `join --replace` has always given a number a new key at once, credentials name the key beside the number,
and a voter's answer names its directory, so a new relay can't pass for an old voter. Numbers are used again only when all 256 have been, which in practice is a long quarantine anyway.

The real danger was elsewhere. **An admin token is derived from the relay's name,** so a former host, perhaps a stolen one, would have had its successor's. An old folder would also have sent the successor's token to the former's URL.
So a reused number has a `generation`, which is part of the name that tokens go by.

Removed keys are all remembered, at 50 bytes each. The directory's limit of 32 MB is then reached after about 600,000 hosts. Forgetting the oldest would be safe against accidents, since a host knows that it has left,
but it would end the plain rule that a removed key never returns. That is left open.

## What was run

Real processes, on two cores that other tests shared (`cli/tests/fleet/churn.rs`). One run each.

| | |
|---|---|
| 1,000 hosts pass through one site, ten at a time | 1,745 new calls, none refused. 101 conversations lost one frame between them, and the longest gap was 135 ms. All 1,000 keys were refused afterwards |
| sixty joins at once, in a fleet of three | 3.5 s, in three changes |
| a fleet trebles and shrinks back | no call refused and no frame lost, with ephemeral hosts and with lasting ones. In an earlier run, beside a dozen other fleets, one call was refused for capacity |
| random operators, with leaves, drains and reuse | 2,000 fresh steps held |

Two bugs were found so:

- **A link lost all its gateways.** With lasting hosts, the fleet kept its leases and still refused calls. It seems that all four gateways of a link were newcomers, and substitutes came only for gateways that had *never* run.
  Now they also come when all have stopped. A link that loses them all at both ends stays down until they leave.
- **A repeated `leave` was taken for a replay,** if it came within the same second. Nine of twenty random histories showed that. A key leaves only once, so repeats are now allowed.

## Run again, with stand-ins and spares

These were on a machine whose load was 100 to 270.

| | |
|---|---|
| 1,000 hosts pass through one site | **Failed in three runs of three:** [a starved relay refused a call](../../bugs/admission/bug-an-idle-relay-on-a-busy-host-refuses-calls.md). The one run that went on to the last host dropped none of 101 conversations, whose longest gap was 0.4 s. A fourth run, on a less crowded machine, passed, and no removed key returned |
| a fleet trebles and shrinks back, with any credential | 16 runs of 18 held. The other two had such a refusal, and one also a gap of 1.5 s |
| sixty joins at once | 2.7 to 9.7 s, in six runs |
| the simulated leases and proposers | 400 fresh seeds held, with 10,652 changes and 12,286 old or empty disks |
| random operators | 2,000 fresh steps held. At first 17 histories of 20 failed, because the test waited for a drained relay to call itself ready |

## Under random faults

`cli/tests/fleet/autoscaler_faults.rs` has up to five hosts of `relay --join` beside three permanent ones. They join at once, crash, vanish, are replaced at their address and are paused, while `enrol` is killed, one permanent host is down, and users are denied.
It was written after the bugs of 0.3.0's autoscaling had been mended, and found no other. 260 fresh seeds of 16 steps held, on three crowded cores: no confirmed denial was lost, and no `deny --wait` succeeded wrongly. In the last 200 the fleet was well at most 19 s after the last fault.
A pause stands in for a cut, and no secret is rotated. A tester found [the mistakes in rotations](../../bugs/directory/bug-a-restart-undid-a-rotation.md) that it can't see.

## One command for a container

A container has one command, and does not know its public address. So `meshline relay --join` does `join --ephemeral`, and then runs.

| question | choice | why not the other |
|---|---|---|
| which address? | the one that the registrar sees, if it is public | a host's own is private on most clouds, and so is the `hostIP` that Kubernetes gives. A relay listed at a private address would be named in credentials that no caller can use |
| the registrar is down | go on with the last configuration, if there is one | a crashed relay is still listed, and should not wait for one process elsewhere |
| a first join fails | exit | whatever runs containers already retries, with a back-off |

Four hosts behind one-to-one NATs, in network namespaces, joined at once with no address given. All were ready in 7.5 s, and had left 5 s after SIGTERM, on a shared machine.
The registrar's word on the address is not sealed, so whoever can alter that HTTP can have a host listed at a wrong one. `--address` avoids that.
`deploy/daemonset.yaml` passes `kubernetes-validate --strict` for version 1.37, which rejects a copy with one misspelt key. It was never run.
