# Resets silence a browser on TCP whose downlink loses many segments

Status: mended

**How it showed.** Real Chromium has only TCP candidates, at a site of two relays, and its downlink loses segments at random for 40 s. Each row is one run of three calls of audio.

| program | loss | longest gap at each party on TCP, in s | at its peer | audio that it heard |
|---|---|---|---|---|
| with the reset | 15% | 0.5, 0.8, 0.6 | 0.2, 0.5, 0.1 | 83 to 94% |
| with the reset | 20% | 2.8, 2.8, 2.7 | 2.5, 2.3, 2.2 | 44 to 53% |
| with the reset | 30% | 29.1, 15.1, 25.1 | 28.7, 14.8, 25.0 | 7 to 15% |
| with the reset | 30% | 3.4, 20.9, 18.2 | 3.0, 20.6, 15.3 | 13 to 27% |
| `61ee3f41` | 30% | 1.1, 1.0, 1.3 | 1.5, 1.2, 3.7 | 75 to 84% |
| `61ee3f41` | 30% | 0.9, 1.0, 1.6 | 0.5, 1.0, 1.4 | 76 to 93% |

Some of what `61ee3f41` delivered must have been late, which was not measured. But with the reset the peer heard nothing either, though no packet on the way to it is lost.

**Cause.** [The reset](../../decisions/clients/a-stalled-tcp-connection.md#reset) (`daemon/src/tcp/unacknowledged.rs`) was measured for single stalls. Under steady loss, two lost copies of one segment
are a stall of over 400 ms, so each connection is soon reset, with its uplink. The next one needs a handshake, a check and a challenge over the same lossy link, and lasts no longer.

**Fix.** The reset is deleted. At 30% the longest gaps were then 1.5, 0.7 and 1.5 s on TCP, and 1.2, 0.5 and 1.2 s at the peers (one run).
The parties on TCP heard 56 to 61%. That is less than at `61ee3f41`, which also wrote during a stall what now expires.

**Test.** `stock/tcp_loss.py down`. In its control nothing is lost.
