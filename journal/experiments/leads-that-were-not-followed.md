# Leads that were not followed

Testers noted these and had no time to show them. Each comes from reading the code, unless it says that it was seen. Some may be mended, or wrong.
One that is shown on real processes gets [a case](../../tests/outside/findings/README.md) and an entry of its own.

**Messages**
- A party that hung up, was denied and is run again with its state takes 30 s to end (seen).
- A party that resumes alone, with a stale ticket and an expired token, ends `lost` and not `expired` (seen once).
- On a machine with over ten times the work that it had cores for, a record blamed a last mile for a gap of 0.24 s at a paused edge (`upkeep/each_fault.py pause`). That held with cores to spare.
- An expired run without state may wait without end, while a live one renews its record for mail that it can't take.
- A packet that is already too old for `meshline_send_media_aged` gets `OK`, and no summary counts it (seen). `OK` promises no arrival, and a new status or field would break C programs that exist.
- `Joined` is never renewed, so a party that rings beyond `exp` should not outlive a change of the fleet secret.
- With a state file, `meshline_next_event(call, 0, …)` waits for a sync, so an app of one thread stalls its media.
- Two messages were once missing between `connect` and a C program. That program's short `write` is the likely cause. It did not repeat in 300 calls.

**Pages and backends**
- A page on an uplink of 64 kbit/s still floods it, and nothing is acknowledged (seen).
- A page whose call was admitted, and that is closed before it is `lost`, gets only an `error` for an expired token at its next load, and can still store messages. To refuse it would end a live call whenever two edges that do not know of that answer first.
- Ended calls leave about 350 characters each in `localStorage`.
- In Firefox, a second edge that was killed 0.5 s after the first gave a gap of 1.5 s (seen once).

**Stores**
- `salvage` may still hang after one reset, if two logs end alike.
- A store says `serving` up to 250 ms before it renews `held`. Killed in between, beside a witness that had failed, it once reported a loss that did not happen (seen).
- A leader whose link dropped large packets once stalled all mail for 30 s (seen).
- If the empty disk is the guest, and the host's disk is lost before their election, the copy and a lagging third log may show no loss.
- A disk with a flipped index that was set aside seems never to be deleted. After four on one store, a fifth kept it out for lack of room (seen).
- A proxy reads the keys `e memory…` from one node, with no second opinion.
- To the two gates that began a history, a suspended machine looks like a step of their clocks.
- `vouched` in a proxy's mark never falls, so one excursion far ahead, of a proxy and the backend together, dates every later loss there. That call's token stays good until then, so no earlier date is safe.
- `embedded.rs` moves a file's `made` back for good, on one clock that is behind. A file acknowledges nothing.
- A flipped key of a countdown once gave no verdict on which store is damaged, so the third stayed out (seen).
- Random faults on stores of two versions twice left a cell that was not whole after 60 s. In both a store of `072be367` had another's disk, whose membership that version keeps (seen). In the second, that other store rejoined and removed the membership. One store went on serving, and two waited at the gate.
- A host that is reused in another fleet keeps `cell-N.mark`, and should then record a false loss in a sound cell.
- A backup of `member` alone, restored into an empty `data_dir`, has no `history`. Two of those should be outranked by one older disk, and be set aside. The loss would be told.
- A proxy of `857a11e` takes a date that was brought back for a restore, and would raise it again.

**Relays**
- A site of six that was cut in halves admitted no call to another site (seen).
- A stand-in keeper forgets a returned half when it restarts. A keeper restores only about 8,192 whole records.
- Rolling restarts beside relays of `072be367` lost one record in each of two runs (seen). A pause of every relay for 35 s is blamed on a last mile (seen).
- A WebRTC party with a stale ticket that counts as returning may never be admitted.
- A cut of the only link of two distant sites stopped media for up to 2.4 s, on busy cores (seen).
- `has_hung_up_elsewhere` ignores dates, and `Neighbours::is_slow` can compare against a stale trunk. A split site of eight leaves some new calls unanswered (seen).
- Relays of `072be367` count the signals of later ones as malformed (seen). Vouchers and tickets are judged by different clocks.
- With longer faults than it has, the test of healing missed some audio on one seed of 90 (seen).
- An increase is refused whenever its leg has no reservation for a moment (`can_carry`). Seen about 30 times in an empty fleet, as a lone relay failed or a caller went home.
- A party that joins again without state takes the route on which the call began, with no grant (seen). It was once refused for `capacity` while its only edge had no lease.
- A relay whose output is policed to 120 kbit/s for each peer stays in use (seen once). That is probably [the slow relay](../bugs/failover/bug-calls-go-back-to-a-slow-relay.md).
- A relay that wakes also delivers old `Refresh`es and `Revoke`s, and the leg states of earlier incarnations.
- A leader that loses the gateways of all its links may give `Isolation::Site`, and send a healthy site's callers away.
- When a site's relays and all stores are killed and restarted on a busy machine, ringing callers can be refused for `capacity`. `upkeep/upgrade_and_rollback.py` then does not run (seen in 7 runs of 12). It may be [a site without a lease](../bugs/admission/bug-a-cut-off-site-refuses-for-capacity.md).
- A party that rings at a fallback site, and is once denied that link, stays `EdgeFull`.
- A lone relay's restart holds up calls between other sites for up to 5.3 s (seen), which is close to `PATIENCE`.
- While a link with no way round is cut for over 4.5 s, the sites beyond it forget the reservations behind it.
- If two sites have only substitutes for a link's gateways, and both restart, nobody dials across it.
- Records and pre-emption go by each edge's wall clock, so a step should give wrong lengths, and make the wrong call give way.
- Above 25 Mbit/s a replayed packet can be over 1,024 numbers behind while it is in time. Above 5 Mbit/s, `MAX_INCOMPLETE` may lose what a replay brings.

**WebRTC and TURN**
- Two calls that start from one socket within a round trip may both validate it. A second edge that is refused may end an admitted call.
- A party that was given a port which had just been freed lost its call for 13 s or more (seen).
- `Vouched::claims` asks nobody if the party's home is no longer listed. One try held, perhaps by its voucher.
- ICE's unused pairs each hold a TURN audio reservation for 60 s. That may be why one call on a link of 3 Mbit/s had little video.
- The watchdog does not watch the threads `turn-streams`, `tunnel` and `web`, or the acceptors.

**The operator's tools**
- `status` compares secrets in a time that grows with the square of the relays. While relays list two TURN secrets, an old folder gives a new host only the old one.
- A relay's stored directory that is truncated is not written again, and counts as on disk (seen once). `deny` fails if a draft moves every admin URL (seen once).
- An authority's file with a byte-order mark fails `--check` (seen). Denials count as `stranded`, which could page an operator.
- No alert, and no line of `status`, shows databases that differ while all three stores serve.
- `meshline fleet` of `072be367` drops `authority` from a cell's record, and no later run learns it again (seen).
- A site's capacity is that of its smallest relay, and can fall by 39% when a fifth joins. Adding relays could then pre-empt admitted calls.
- `predates_ballots` takes any 404 or 401, as from a proxy in front of a dead relay, for an old relay. `deny` then fails.

**The judges**
- The outside check demands `settled` only in a world without faults, and names none of the promises from P137 on. Its `readers` and `power` excuse more repeats than the documents do.
- The pages' histories always have a cell, and never two live tabs.
- The simulator's judge excuses a call's drop, however late, if the last fault to hit it was one of several. It judges neither `settled` nor `delivered`.
