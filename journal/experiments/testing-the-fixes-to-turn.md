# Testing the fixes to the TURN server

A tester who had not written them read the changes from `bf85ed7c` to `c5284753`, and tried them on real processes, on three shared cores. The scripts are in `tests/outside/findings/mended_turn`.

## What broke

0.3.0 passes each of these.

- [A relay with several lanes refuses calls for which it has room](../bugs/turn/bug-a-lanes-share-refused-turn-calls.md).
- [A late ChannelBind ends an admitted call](../bugs/turn/bug-a-late-channelbind-ended-an-admitted-call.md).
- [A restart of ICE at a full sibling never connects](../bugs/turn/bug-a-restart-at-a-full-sibling-never-connected.md).
- [A block of busy ports refuses clients](../bugs/turn/bug-a-block-of-busy-ports-refused-allocations.md).

## What held

Each was run once.

| trial | result |
|---|---|
| Seven real stacks by TURN | all connected |
| aiortc, werift, pion and Chromium at a floating address, through a kill and a SIGTERM | gaps of at most 117 ms. Nothing came twice or late |
| An upgrade from 0.3.0 while ports are freed, in which each version inherits from the other | 72 of 72 allocations were kept. The longest gap was 0.12 s |
| Two of three relays die for good, under calls whose checks go by post | the checks were still answered. The longest gap was 0.13 s |
| A relay dies around a mute, under 30 calls of different kinds | the longest gap after the mute was 0.54 s, and 0.16 s with 0.3.0. That client answers as pion does, and its timestamps stood still |
| 1,600 Allocates with a limit of 1,500 files | 1,202 were granted. The admin port and a change of the directory still worked |
| Floods of requests by TCP at up to 100 Mbit/s, with and without a credential | another call's longest gap was 31 ms |
| Three cameras under names with no video, on eight lanes | all video came |

## The tests that the fixes changed

| test | verdict |
|---|---|
| `a_deletion_whose_answer_dies_with_the_holder_…` | as strict: it expects another exact code |
| the two that count an heir's records | as strict for allocations. They no longer see a stray record of another kind |
| `video_that_was_held_up_in_the_uplink_…` | **looser by two packets,** or 20 ms, which may now be dropped. That is the new margin's cost. The check on late packets is the same |
| the helper `heard_from_ice_as` | as strict for media. It now ignores any number of checks, where it allowed one |
| `a_client_without_ice_takes_the_place_…` | rightly replaced, since it demanded the bug. Its successor asks for both the refusal and the admission after a release |
| those with `allocations`, and the lab's quotas | the same tests. The lab's one user may have four times as much |

## Leads

- With 13 calls of real stacks on the three cores, aiortc by TURN was dead before any fault. Among four calls it was sound. It was not traced, or tried with 0.3.0.
- With no limit of their own, allocations can take all the descriptors for clients. Callers on TCP, and the ports that an heir must open, may then get none.
- By the code, a server of 0.3.0 can't verify a renewed name's signature, so it would refuse those during an upgrade.
- By the code, a user who has any call at a relay passes `Room`. So a gateway's calls are refused at a full server, and not steered to the other.
- Not tried: long paths against the new margin, the renewal of names, an allocation's day, and load at peak.
