# Five pinned worlds broke when relays and callers began to send more signals

Status: open

**How it showed.** Edges now [tell their siblings of hang-ups](../failover/bug-tickets-outlive-a-hang-up.md), callers [ask about relays that don't answer](../failover/bug-a-call-does-not-learn-a-new-key.md),
and [former edges have no priority](../admission/bug-former-edges-carried-unreserved-media.md). That shifts the timing of most simulated worlds.

| world | on its own seed | other seeds that failed before, and after |
|---|---|---|
| `room-on-a-lossy-path` | one call's video is lost for the last 5 s, after a relay has stopped losing packets | 5 and 6 of 40 |
| `late-in-the-receivers-stall` | a gap of over a second, at a full relay | 3 and 3 of 40 |
| `stranded-on-a-slow-path` | a fifth of one stream's packets take over 300 ms | 0 and 0 of 10 |
| `three-sites`, with too little processor time | after a crash, some audio of nearly half the calls takes over 300 ms | 1 and 1 of 7 |
| `late-for-waiting-in-a-bundle`, with half its last miles | gaps of 1.05 s, and of 1.4 s on its second seed | [about half, before](bug-two-worlds-that-a-change-of-timing-broke.md); not counted again |

`trickle-behind-the-gate` and `late-on-a-long-backup` each keep a promise that they broke, by the same luck.

`away-from-a-full-home` broke later, with the changes to the choice of paths: 17 of one call's 878 packets take over 300 ms. Of 60 other seeds, 3 failed before and 2 after. It is on the same list.

With the changes to video rates, `room-on-a-lossy-path` holds again, and `late-in-the-receivers-stall` has a gap of 1.06 s again. Of about 118 other seeds of that, 1 failed before and 2 after.

Two more broke with those changes and the ones to leaders. In `last-mile-taken-for-a-queue` a call loses 29 packets on a full link; of 100 other seeds, 2 failed before and 3 after.
On seed 3 of `stranded-on-a-slow-path` 24 packets are slow at a full relay; of 100 seeds, 4 failed before and 3 after.

**Cause.** The last in the table has a path that is [only just in time](../packet-age/bug-silent-on-a-path-just-in-time.md). Two more were traced through their notices and links' loads, and the rest were not.

- Seed 3 of `stranded-on-a-slow-path`: the partition puts the calls on the direct link, which takes 257 ms of the 300. The quicker links count as unsettled until 11.7 s, and the calls are held down until 12.5 to 13.7 s.
  The relay that crashed gets no callers back until 12.6 s, so a sibling of 20 Mbit/s runs at 94%. Packets are slow only in single bursts, at 9.7, 10.6, 10.9, 11.7 and 12.6 s, which is the pace of key frames. It is [a small relay that is full](../failover/bug-the-last-small-relay.md), on a path with 40 ms to spare.
- `last-mile-taken-for-a-queue`: Bogota's callers flee to Delhi, and come home between 14 and 17.5 s. Those that are home get their video back while the last are still served across the same link. From 15.6 s Delhi to Bogota is full, at 10.8 Mbit/s against 7.4 before the fault, and the 29 packets are lost there.
  It is the other direction that then sheds calls, though it carries only 7 Mbit/s. Why the full direction sheds none was not found.

**Tried.** Nothing. The changes are kept: without them any user could degrade admitted calls at will, and these worlds fail about as often either way.

**Tests.** Since leads name a party's streams, `away-from-a-full-home` holds again, and `late-in-the-receivers-stall` has no gap. That is only a change of timing. The third has held again since the choice of backups changed.
`last-mile-taken-for-a-queue` passes again on its own seed, probably only by timing. The seed of `stranded-on-a-slow-path` is `known_issue_a_call_is_slowed_on_some_seeds_of_that_world`. It is 41 since callers probe their standby early; 3 seeds of 120 then failed.
The fourth passes again, and `one_that_they_have_not_costs_some_video_and_no_audio` runs it on both seeds.
The last is `known_issue_media_flows_on_a_path_that_is_only_just_in_time`. Both seeds are still checked for late packets, and the first for its audio.
