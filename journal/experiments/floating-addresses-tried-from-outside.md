# Floating addresses, and TURN's calls on the overlay

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

All is from 0.3.0 (`bf85ed7c`), as separate processes, each relay in a network namespace behind a Linux router. The machine was busy, and the relays had no real-time priority.
0.2.1 has neither floating addresses nor `video_kbps`, so only [that find](../bugs/turn/bug-a-new-call-took-a-quiet-calls-reservation.md) was compared with it. The scripts are in `tests/outside/findings/floating`, and need no root. `floats.py` is their rig.
Clients are the rig's own unless a stack is named.

- 1: [An heir gives one relayed port to two users, and each gets the other's call](../bugs/floating/bug-an-heir-gave-one-port-to-two-users.md)
- 2: [On a full link a new TURN call takes the reservation of an admitted one, which goes silent](../bugs/turn/bug-a-new-call-took-a-quiet-calls-reservation.md)
- 3: [Moving an address to another relay's line can end all its calls](../bugs/floating/bug-a-move-to-another-line-ended-all-calls.md)
- 4: [A werift call by TURN ends ten minutes after it began, if its address has moved](../bugs/floating/bug-werift-fell-silent-after-a-move.md)
- 5: [With a hook, a cut between two siblings gives two holders, and the empty one can win](../bugs/floating/bug-an-empty-term-won-after-a-cut.md)
- 6: [A relay that dies as its address comes back loses every call, though a living sibling had them all](../bugs/floating/bug-a-crash-at-a-homecoming-lost-every-call.md)
- 7: [After a move, packets that were late at the holder pass at the heir](../bugs/floating/bug-late-packets-passed-at-the-heir.md)
- 8: [After a move, a vanished client's port is sent its call again, and for pion without end](../bugs/floating/bug-an-heir-sent-a-call-to-a-vanished-client.md)
- 9: [Calls with `video_kbps` and no ICE are admitted without their video in one direction](../bugs/turn/bug-video-was-admitted-one-way-only.md)
- 10: [While a site is drained, its addresses have no heir](../bugs/floating/bug-a-drained-site-had-no-heirs.md)
- 11: [An IPv6 address that is added to a floating address is dead until the next move](../bugs/floating/bug-an-added-ipv6-address-was-dead.md)
- 12: [Changing one relay's lanes ends bare ICE calls that had moved safely](../bugs/floating/bug-a-change-of-lanes-ended-bare-calls.md)
- 13: [A restart renews an allocation's day](../bugs/floating/bug-a-restart-renewed-an-allocations-day.md)
- 14: [An allocation with about 30 calls gets no answer to its requests](../bugs/floating/bug-an-allocation-of-many-calls-got-no-answer.md)

## Leads

- A port that is kept by EVEN-PORT, and the quarantine of freed ports, are not inherited (the journal says so; the manual does not). So just after a move, a new user can get a port that a media server still sends to.
- With a hook, the former holder is not kept even in a site of two if the claim is not over (`self.claims.over < now` in `begin`). A kill 22 ms after a return lost all, once, and a pulled cable at a return silenced 12 parties for 3 s, once. The second may be [that find](../bugs/floating/bug-a-crash-at-a-homecoming-lost-every-call.md) (a).
- With the default ports, an address with 3,300 allocations and about 170 new ones a second answered almost none with a port (1 of 687 in one round), below its quota of 4,096. The quarantine seems to fill its 4,536 ports. Sizing asks for four times as many ports as allocations, which the defaults don't give an address.
- `is_in_doubt` is cleared without a new record, so a client that only listens may be silent after a move. Not tried.
- Calls between the two relays of a site were silent for as long as those were cut from each other (2.1 s, 3 times). This is probably [the bug of isolated sites](../bugs/failover/bug-calls-stay-silent-in-a-cut-across-sites.md).
- Three times the random runs called parties silent after 0.5 to 0.8 s, and ended them. The checker had probably stalled; with a sounder check it did not come again in 121 faults.
- Not tried: wholly empty disks, two routers, AF_XDP, links with delay, a real pion for finds 7 and 8, and a fleet with 0.2.1 in it.

## Held

- **341 random faults** in six runs, on sites of 2 to 5 with 1 to 3 lanes, by ARP and by hooks of up to 0.4 s, with IPv6: kills, old disks, pauses, stutter, pulled and flapping cables, one-way cuts, loss, SIGTERM, drains, both sites at once, and many just after a hand-back.
  There were 11 to 17 calls by TURN and ICE, and up to 300 allocations that came and went. No packet came twice, late or from another call. No allocation was lost, came back or shared a port. No relay crashed. Gaps were under 1 s but for the leads above.
- **A full link** through about 70 faults and ICE restarts, with audio and with `v400`, while other calls kept trying: every restart kept its place, no further call got in, and all reservations were free afterwards. 20 restarts at once, with a move 0.3 or 0.5 s later, reserved nothing twice.
- **Both of a relay's port ranges filled** (9,059 allocations, each with a channel), through 4 kills or upgrades and their returns, while the fleet secret and TURN's secret were replaced: all answered, and each got only its own data.
- **A sender that repeats every packet** after 30 to 250 ms, while the receiver's address moved 6 times: no copy came, for three kinds of client.
- **About 80 random changes to `hosts`** in sites of 4 and 5: no crash, and every address got a holder and an heir. Only [that find](../bugs/floating/bug-a-move-to-another-line-ended-all-calls.md) showed. In a site of 14, an address that had been moved far away outlived 4 faults.
- pion outlived a kill and its return by 11 minutes, and aiortc and libdatachannel an upgrade at 8 minutes.
