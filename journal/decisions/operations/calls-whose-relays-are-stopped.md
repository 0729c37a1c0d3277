# Calls whose relays are stopped, but listed

Code: `edge/stand_ins.rs`, `caller/attachment/spares.rs`.

**The problem.** A backend mints from the directory, which does not say who runs. When a fleet trebled and shrank back by SIGTERM, some credentials [named only stopped relays](../../bugs/failover/bug-a-credential-names-only-stopped-relays.md).
Admitted calls were dropped, and new ones never began. Draining two thirds of a fleet had the same gap.

## Admitted calls

An edge already lists "the relays that a new credential would name". It knows which siblings run, so it now lists those, if most of the named ones are stopped, stopping or drained. The list goes just before `Elsewhere`.
Libraries of `61ee3f41` understand it. One dead sibling changes nothing, so a takeover at peak load gets no more work.

A relay took a new call only if it was among the first eight for it. It now counts only siblings that are in service.

## New calls

The shares are computed, for sites of 60 with two thirds stopped. Only the last option was built.

| option | parties that know no running relay | why not |
|---|---|---|
| as it was | 5% | |
| always name the site's oldest relay | none if the newest are stopped, and 7% if the oldest are | it passes our test, and fails a fleet that replaces its hosts |
| always name some voters | none | they may be an ocean away, and don't know who runs at the party's home |
| a relay marks itself as stopped in the directory | none, once backends have fetched it | two changes of the directory for each restart, which needs the registrar. A credential lasts an hour, and a crash marks nothing |
| backends pass over drained relays | 5% | it helps only drains. WebRTC candidates find each other only among the first eight |
| name the whole site | none | 8 KB more in each credential |
| **16 spares at home** | **1 in 100,000, and none at sites of up to 20** | about 2 KB more of JSON, at such sites. The token does not grow |

Spares are not simply more edges. A caller dials two or three at a time, up to 2.9 s apart, so a walk through 16 could take many seconds. A ping is tiny, so all are pinged at once, after 0.6 s without an answer from home.
An admitted call pings them only when no relay at all answers. Otherwise each dark site would be sent 16 pings by every one of its callers.

## What was run

Each mechanism was run without the other: the first story and half of the real test have no spares, and a crash sends no list.

| | result |
|---|---|
| virtual time: 16 of 20 relays get SIGTERM, together or in turn | no gap of 200 ms |
| they crash | admitted calls are back within 2 s, and new ones begin within 2 s |
| they are drained | no gap of 100 ms, and every caller has left in 27 s |
| real processes on busy cores: the fleet trebles and shrinks back, with any credential, and with ones picked to name only leavers | [16 runs of 18](hosts-that-come-and-go.md#run-again-with-stand-ins-and-spares) held, and 14 of 14 |

**What is left.** Stock WebRTC clients get neither. More candidates would cost a session at each running one, for every call.
