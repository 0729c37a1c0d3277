# Spreading the directory

**Problem.** Each change meant copying an unsigned file of 1.9 MB to every host, from a machine that had made every private key.
Revoking a stolen relay took as long as that copy, and a host that missed it stayed wrong.

**What to send.** The sizes are arithmetic for 8,400 relays. Only the last was built.

| option | for a one-line change | against it |
|---|---|---|
| the whole file | 16 GB in all | minutes on a thin link, to revoke one key |
| a signed diff from the version before, as in DNS's IXFR | a few hundred bytes for each relay | a relay that missed several needs a chain of them, or a second mechanism; two versions with one serial have no common chain |
| a signed record for each site | 14 kB for each | the fleet-wide keys, links and cells need records of their own, and every new field must be placed in one |
| **a hash tree over content-defined pieces of the text** | a piece for each of its four levels | a round trip for each level |

The tree is one mechanism for a small change, a relay that was down for a month, and a rival with the same serial. Each piece is checked as it arrives, so a stolen
relay can't spoil a download. It knows nothing of the text, so two people added fields to the directory that day without touching it.

**How to send it.** On the trunks, as best effort, so that the scheduler that protects media from everything else does so here too. HTTP between relays
would have needed another open port, and would have competed with media outside that scheduler. HTTP remains for the one case that trunks can't serve:
a relay with no directory knows nobody's key. The protocol runs beside the lanes, since a parse takes 51 ms.

**When has a relay caught up?** It can't know, so the rule is a compromise. Waiting for a majority of neighbours fails when a site of 60 restarts with old
disks, since they are the majority. So only neighbours that are already serving count, and one that has heard of a newer directory says so before it has it.
Two must agree, since a stolen sibling always answers first. `stories/spread.rs` has both cases.

**Joining.** The publisher's key must not be on a relay, so the operator's machine has to take part. Running `join` through `ssh` needs no listener, but does not suit
hosts that configure themselves at boot. An invitation that the host completes by itself would give the directory many writers. So there is a registrar, as in kubeadm,
which runs only while hosts join.

**What went.** A relay could change its key while it ran, by draining each lane and starting it afresh. That needed the relay to have the new directory before
the others, which a spread can't arrange. Now it is stopped and started, and still loses no packet.

**Wrong guesses.** A small change was expected to cost about 10 kB for each relay, as it does in a fleet of twelve. With over 100 neighbours it costs 58 kB, which must be
mostly announcements and their replies. A whole new directory was expected to take about 7 s, and after 12.2 s had reached only half the fleet.
With 64 pieces awaited from one neighbour, that is 36 round trips on each long link. With 256 it reached half in 7.8 s, in a run with a tenth of the calls, but still
not all in 10 (the removal of one relay reached all in 2.6 s). On links of 12 Mbit/s the wider window took 8.5 s against 10.6, and sent 21% more bytes.
The first of those large runs also dropped 16 packets of 72 million as late, where a small change dropped none, and the second 3 of 6 million. The cause was not found.

**Fuzzing.** `signed` and `spread` ran for 10 CPU-minutes each (666,000 and 84,000 inputs), and `join` for over 4 (1.2 million). None failed.
