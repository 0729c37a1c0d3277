# A call's history: by user, with refusals, on each relay's own disk

**The problem.** A support desk could not answer "my call yesterday was bad" or "it would not connect". Records named no user, a refused call left nothing, a restart emptied what `trace` could find,
and a record was 140 lines of JSON. [The manual](../../../docs/operate/records.md) describes the result.

## Where the lines are kept

| option | verdict |
|---|---|
| only the log, as before | it needs a collector before `trace` is of any use |
| the mailbox, or a database | 34,000 more writes a second at the target, and another thing to run |
| an indexed store on each relay | quick to search, but no shipper reads it, and it can be damaged as a whole |
| `tracing-appender`'s rolling files | they roll by time, so their size has no bound |
| **numbered files of JSON Lines, searched by a scan** | chosen, and the only one built |

The files are opened anew for each batch. So a restart, a failed write and an operator's `rm` are all one case, and the writer has no state.
Refusals have a sixteenth of the bytes, in their own files. In one series, a flood at their permitted rate on 32 lanes would have pushed out every stretch in about seven hours.

A user's calls take two questions: one for her own lines, and one for all lines of those calls, since a stretch does not name the other user. Nothing was added to tickets or to signals.

Real processes on three cores of a busy machine, once each:

| case | result |
|---|---|
| a stretch | 1,328 bytes |
| one scan of 840 MiB in the page cache; `trace --user`, which scans twice | 0.31 s; 0.53 to 0.71 s. A cold disk was not measured |
| a call's longest gap during seven such scans; with none | 23 ms; 24 ms |
| a full disk | the call had a gap of 26 ms. Its line was counted as unwritten, and found in memory. Writing resumed once there was room |
| 1,211 calls and 2,517 refused ones in 30 s, with a crash | the two busy relays' files had all 4,470 lines of their logs. One of them kept only 1,254 refusals, as bounded |
| `fdatasync` never returns | calls had gaps of 24 ms, and were found in memory. SIGTERM took 4.6 s |

In that last case `trace` first took 60 s, since a search waited for the writer without a limit of its own. It now takes 10 s.

## Refusals

They use the table of troubles that `trace` already had. It knows each party's last reason, so a retry costs one lookup and no line. A token bucket bounds the rest, and `refusals_unrecorded` counts them.
Only a refusal of an authentic credential is logged. TURN therefore now checks a password before its expiry, which costs an attacker's request no more than one with a later expiry did.
A TURN client that is refused an allocation has no call yet, so its user's hash stands in for one.

## Metrics

A counter's help is the comment on its field, through the `documented` crate. A table of texts would have been a second copy, and a field with no comment now fails to compile.

Set-up time is counted at the edge that reserves, from when it knows of both parties. The time since a party joined would be mostly ringing, and no edge can tell for sure which party came second.
So it leaves out the handshake, and the trip in which the edges find each other.

## Installing

`scripts/check-install` found that the Debian package had no `meshline demo`, since it was built without the test rigs. It now has them, which takes the program from 34 MB to 42. The image still has none.

## What is left

- A relay's files go with its host, so a fleet of ephemeral relays must ship them.
- `trace` asks every relay, 128 at a time, and each gives its latest 2,000 lines and says if it has more. In a large fleet, give `--site` or `--since`.
- A party that waited and was never joined has no line, and nor has a live call. A TURN pair that ICE tried and did not choose is a call with no media.
- If a WebRTC party's new credential names another user, its stretch keeps the first.
- An edge that dies takes its round trips with it, and a record does not say when its worst gap was.
- `trace NAME` prints JSON into a pipe, because programs written for `61ee3f41` read it there.
