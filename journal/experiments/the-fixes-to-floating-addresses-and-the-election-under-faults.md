# The fixes to floating addresses, ICE's election and the sidecar, under faults

A tester read these fixes, made after 0.3.0, and tried them on real processes for 25 minutes. The program was a debug build, on four cores of a busy machine.
Most runs were made before the lease by promises and the test of firewalls had landed. The first two bugs were shown again with those.

## Bugs

- [A queue towards a WebRTC party silences what it sends](../bugs/webrtc/bug-a-queue-towards-a-party-silences-what-it-sends.md). For a server behind a sidecar this is new.
- [With a slow hook, a cut between siblings loses allocations](../bugs/floating/bug-a-cut-with-a-slow-hook-loses-allocations.md).
- [Behind a hook, an address stays at a host whose firewall drops it](../bugs/floating/bug-behind-a-hook-a-blocked-address-stays.md).

## What held

| what was tried | result |
|---|---|
| `heirs/chaos.py`: about 140 single faults (kills, stops, pauses, cuts, moves and drains), by ARP and with a hook. About 70 were in fleets that began on 0.3.0 and mixed the versions, under TURN and ICE calls | One fault lost allocations, which is the second bug. No packet came twice. The longest gap was 0.98 s, while the cores were overloaded |
| Edits of `hosts`: to a relay that had no address or was down, all to one relay, four in a row, in a drained site, and with the holder stopped at once | No allocation was lost |
| With a hook of 3 s, either relay was killed, stopped or paused as an address came home | No allocation was lost. Gaps were up to 3.2 s |
| Two or three of five relays were stopped together | No allocation was lost. With three, not all had exited after 40 s |
| pion and Chromium, by TURN and ICE, through a kill, a pause and an upgrade | The longest gap was 147 ms |
| The example SFU, with three kills of its edge | The longest gap was 215 ms. A run on overloaded cores had gaps of seconds even before its faults |
| 16 calls began in each of six kinds of cut or pause, two of them in a mixed fleet. Then parties dialled again, and two relays were killed | The longest gap was 0.18 s |
| A whole site restarted after 0, 0.12 and 0.25 s | The longest gap was 0.8 s |
| A server's link stalled for 2 or 4 s, or its delay stepped to 0.6 or 1.2 s | One packet came late. With 0.3.0's sidecar about 2,000 did |
| Siblings were added and removed under the test of firewalls, with three lanes and both families | No false alarm, and no client was lost |

An address that moves to a relay with more lanes silences its bare ICE calls, as [a change of lanes](../bugs/floating/bug-a-change-of-lanes-ended-bare-calls.md) does. That was run once.

## The tests that the fixes changed

| test | as strict as before? |
|---|---|
| `goes_home` | Stricter: no second admission in any variant. It no longer shows that the home relay took the party for a new one |
| `the_heir_takes_over_from_a_holder_that_fails…` | No: 125 ms, from 120 |
| `a_takeover_loses_only…` | No: 80 packets, from 60. This and the last are the cost of waiting out a stall of 50 ms |
| `a_holder_that_has_stalled_carries_on…`, `an_heir_that_sheds_calls…` | Yes. Their faults come later, since a takeover does |
| `LONGEST_REPORT`, from 150 to 200 bytes | Slightly less: short datagrams of records now escape `RecordLoss` |
| `video_that_was_held_up_in_the_uplink…` | Slightly less: 12 packets are not judged, where 10 were not |
| `floating_operator`, the sidecar's denial, and TURN's hand-overs | Yes. They assert the new behaviour as closely as the old |

## Leads

- With 0.3 s of queue towards a server, the kill of its edge once gave a gap of 7.2 s.
- A relay of this version no longer reports a restart as a failure, and 0.3.0 ignores the new signal. A quick restart of a lone edge was not tried in a mixed site.
- Not tried: refusals at full relays, an SFU's skipping stream, and other faults while a router drops the probes.
