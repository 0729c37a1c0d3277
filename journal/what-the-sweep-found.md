# What the sweep found

The first sweep failed 64 seeds of 300. All but one were in worlds made tight on purpose: links of 4 to 12 Mbit/s,
or relays of 10 to 25, which a handful of video calls fill. The generator was left as it was, and the system changed.

**Two answers for one call.** A caller that changed edge while it waited could be refused by one edge and admitted
by the next, after the other party had been told the first answer. Messages were then stored, and acknowledged, for a
party that had gone: 63 calls in `crates/sim/tests/found/split-decision.toml`. Holding a refusal back until the caller has
left was the first fix, and uncovered the mirror image (admitted, then refused). So an edge also refuses only
once the other party's edge has answered it.

**Room spent twice.** A leg that asked for a new backup before its edge's first claim lost its first grant, and the
steward gave that room to another call. A steward now keeps each grant until a claim settles it.

**Key frames on thin links.** One key frame takes 50 ms to cross a link of 5 Mbit/s, which is twice the margin after
which a trunk is called silent; the replays and detours that followed filled the link for real. Failures in seeds 0 to 199:

| least margin | left free while video streams share a link | failed |
|---|---|---|
| 25 ms | 12% | 26 |
| the time of two key frames | 12% | 23 |
| **the time of two key frames** | **at least 2.4 Mbit/s** | **14** |
| the time of three | at least 2.4 Mbit/s | 17 |

Neither change touches a link of 20 Mbit/s or more.

**Leaving a congested link for nowhere.** A gateway took the copy that it sent to a dead standby for a detour (a gap of
1.5 s), and an edge moved calls to a backup on which everything came late (6.6 s). Both now stay on the link.

**Packets delivered late**, by up to 35 ms. A trunk that begins while a queue stands on its way in takes the queue
for distance, and so thinks packets younger than they are. It was assumed that such a queue must overflow and show
as loss. It need not: trunks with no loss at all had round trips up to 167 ms too long. Runs with any late packet,
of 60 in which a site comes back behind a full link:

| the clock is doubted | runs |
|---|---|
| after loss, until a spell without loss | 18 |
| the same, and until three datagrams have had the same delay | 13 |
| after loss or for a far caller, until a spell that is also close to the least delay | 10 |
| **the same, and for a relay whose delay wandered in the first 2 s** | **5** |

Doubting every relay's trunk for good cleared those five, but adds up to 50 ms to the age on every hop.
What is left needs knowledge from outside the trunk, such as the link's delay in the link state. **It is still open.**

**Also open.** When a whole site is dark, its callers' access legs cross links on which no room is held for them, and can
overfill a thin one. Relays with room for only a few video calls can be overfilled by uneven hashing. Calls that flee a
wobbling link with no fault at all use up room that backups shared, and the ledger is then over its capacity.

After these changes, 23 of 500 fresh seeds (5000 to 5499) fail, 18 of them in tight worlds. None delivers a packet
late or twice. One (5286) left an acknowledged message undelivered: a draining relay sent away a caller that was
about to be admitted. It now waits for the answer first.
