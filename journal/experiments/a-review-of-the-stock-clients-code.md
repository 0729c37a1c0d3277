# Design review of what was added since 0.2.1

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

I read most of the new code of `turn`, `ice`, `party`, `floating` and `relay`, the daemon's lanes, TCP and floating code, and the changed parts of `edge` and packed mail.
I did not read `operator`, `config`, `minter`, netlink, the trunk or the caller.
Figures are from the unchanged release build, as real processes, on two cores that the test clients shared. Scripts are in `tests/outside/findings/seams`.

**The new state machines are careful about indexing, wraps and table sizes. The faults are at the seams:** TURN has its own copy of nearly every rule that ICE has, and a lane has no one rule for how long an input may take.

## 1. Found on real processes

- [One TURN user silences other people's calls](../bugs/security/bug-one-turn-user-silenced-other-calls.md)
- [Following the relay's own advice crashes it](../bugs/floating/bug-an-empty-range-of-ports-crashed-a-relay.md)
- [An heir adopts all its TURN clients in one turn](../bugs/floating/bug-an-heir-adopts-all-clients-in-one-turn.md)
- [Every new TURN call is announced to every relay of both sites](../bugs/turn/bug-every-call-is-announced-to-every-relay.md)

### What held

- Calls by TURN and ICE across 2^32 ms of uptime, at 49.7 and 398 days: no gap over 69 ms (`uptime.py`).
- Well-formed nonsense from clients with good credentials, with relays paused: two runs of 40 s, no crash or hang (`chaos.py`).
- A change to a directory of 8,341 relays with two floating addresses each: no turn of 20 ms, with one TURN server (`turn_directory.py`). Each floating address that is held repeats that work on the lane (`Peers::follow`), as does each takeover, and I did not measure that.

### Read, and not run

- `Overlay::advance` loops until no alarm is due. A `review` that left its alarm in the past would hang the lane. I found no way there but a contrived one (`inherit` sets `echoes` and leaves `polled_until`). A limit closes that too.
- An heir that answers reports and never gets segments is not dismissed, since `is_slow` needs a bound heir. The holder's `Sender::bytes` then grows without bound.
- `Served` keeps the `Floating` of its term. An IPv6 address that is added to one that is held has no TURN until that moves.
- `has_spooled` means "behind", and frees the takeover's reserve of memory. It is also true if one TCP message or one Allocate waits.
- `Sweep::shelve` takes a batch whole or not at all, expired ledgers too. Thirteen packed ledgers of 10 kB fit no shelf, so that batch's expired ones stay while others keep coming. It needs a large quota, or calls whose identifiers crowd one shelf.

## 2. Rules with several owners

A search for repeated code finds 144 pairs, and all but two only share a shape. The copies are rewritten, not pasted. All rows are from reading.

| rule | ICE | TURN | likely effect |
|---|---|---|---|
| an echo that waited in the relay | dropped after `STALL` (`packets.rs:133`) | timed by `now` (`pair/mod.rs:152`) | the lane's backlog passes for the client's queue. My first suspect for "silent for seconds after an overload" |
| an echo's time | an open challenge, once | read from the identifier that the client returns | a copy of an echo is a new, slower sample |
| an echo that overtakes | `LastMile::on_echo` notes it | bypassed, so `overtaken` is never set | packets seem too young when a delay ends at once |
| challenges in an overload | no heartbeats | heartbeats go on | more work when there is least time |
| shaping in an overload | holds nothing | `offer(.., false)` still holds | later video |
| a frame beyond the rate | best effort | dropped (`pair/mod.rs:270`) | longer freezes |
| reordered video | resequenced | not | NACKs, and a longer jitter buffer |
| DTLS | `Control`, lives 1 s | as media, 400 ms | slower handshakes under loss |
| the edge's figure for the last mile | live | fixed at `Join` | a slow first sample refuses the call |
| a departed client | 8 unanswered challenges, and the RTT | 3, and 400 ms; never again after two returns | two guards for "no packet from another call" |
| a TCP client without proof | paced at 20 ms | not paced | |
| records for the heir | 64 a turn | all at once | as above |
| shedding before any work | any packet | only ChannelData on UDP | a known bug |

The library's trunk dates packets itself, and shares none of this. Two types named `Floor` do one job, with slacks of 3 and 5 ms. `docs/design/stock-parties.md` says that TURN shares the flat record's rules, but `turn` never uses `MediaRecord`.

## 3. What to change

1. **One budget of time for a lane's turn.** `obey`, `read_clients`, `read_peers`, `serve_allocates`, `Overlay::advance`, `write_records` and both `begin_term`s should take one deadline, and stop at it. The turn should decide once what is a stranger's time, and once whether it is behind.
   It touches `daemon/src/{lanes/lane,turn/worker}.rs`, `turn/src/{handover,overlay/mod}.rs` and `ice/src/floating.rs`. It replaces `ORDERS_IN_A_TURN`, `FLOOD`, `TIME_IN_A_TURN` and `WRITTEN_AT_ONCE`.
   It removes the TCP stall and the bursts above, and bears on the open bugs of TURN's overloaded lane and of big takeovers. Spread adoption last: a client that is not yet adopted must be adopted by its first packet. About a day; low risk but for that.
2. **One owner of echoes.** Have TURN call `party::LastMile::on_echo`, with the time of arrival, and give it ICE's one `backlog`. It touches `turn/src/overlay/{last_mile,pair/mod}.rs`, and deletes `close`, `millis` and the time in the identifier. That settles the first five rows.
   It bears on the open bugs in `turn/` and `packet-age/` about silence after a pause. Half a day, judged by `bench peak one-double-turn` and the TURN sweep.
3. **One answer to "may a caller go to this relay?"** Six open failover bugs are of going back to, or staying at, a relay that is slow, lossy or cut off. Each got a rule of its own, in `relay/isolation.rs`, `edge/island.rs`, `Neighbours::tier`, `should_revert` or `/readyz`.
   Let the relay work out one verdict, and let callers, ICE's offers and floating fitness all read it; `island.rs` would go. I know these only from their entries and `isolation.rs`, so I am least sure of this one.

**Too risky now:** moving TURN onto `MediaRecord` whole, though that is the right end; merging the two `Floor`s or custody with the floating lease, since "at most once" rests on them; any change to ICE's election, `floating/address.rs` or the forms of stored mail; dropping `hello.rs` while 0.2.1 must interwork.

a trial patch (24 lines) has the request bucket, the time limit in `obey`, the ports and the jitter. It compiles, but **I did not run it.**

## 4. At home in an hour?

In the overlay, yes. `architecture.md` is 790 words and says where each failure is handled, and the core has no I/O, as in quinn and str0m. In the stock clients' code, no.

- **Words.** Letter, claim, tenure, title, custody, waiver, ward, witness, floor and lead are not in the glossary. The core and the daemon have four types named `Lease`, four `Succession` and three `LastMile`. The core has 819 constants of time, and 15 are named `PATIENCE`.
- **Work in a turn.** quinn has one `WorkLimiter` that bounds receiving by time (`quinn/src/work_limiter.rs`). Here each input has its own rule.
- **Timers.** quinn lists a connection's nine in one enum, and ICE's election follows that. A TURN pair's alarm is the least of several functions' results, and is set in seven more places.
- **The calling contract.** str0m's README states one: change, then drain. Here `Server` and `Relay` each have several "must follow" notes.
- **Size.** Firezone's TURN server is 3,400 lines (`rust/relay/server-proto/src`), and this one 6,600, with an overlay. That is fair.
