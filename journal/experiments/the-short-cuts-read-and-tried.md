# The short cuts on a packet's way, read and tried

A tester who had written none of them read the changes to the packet path, to overloaded lanes and to void tokens, from `f3b14ee3` on. Then they were tried on real processes, on 16 cores of a machine whose load was near 100.
The scripts are in `tests/outside/findings/gates`. [The changes to tests](tests-that-gave-way-after-0-3-0.md#the-work-on-speed-overload-and-records) were read too.

## What broke

[An overloaded lane dropped too much of TURN's input](../bugs/turn/bug-an-overloaded-lane-dropped-too-much-of-turn.md). Each figure is one run.

| `turn.py` | what passes | 0.3.0 | before the fixes | after the first | after both |
|---|---|---|---|---|---|
| `flood` | of 100 checks of new parties on TCP | 100 | **0, 0, 0** | 100, 100 | 100 |
| `keepalives` | the same | 100 | not run | **0, 0, 0** | 100, 100 |
| `heir` | of 4,000 packets without a channel | 1,652 | **0, 0** | 1,762; 1,426 | 1,716 |
| `allocate` | of 10 requests at an overloaded lane | 10, 10 | **7, 7** | 9, 8 | not run |

The flood must keep the socket 40 ms deep. Weaker ones let 49 checks and 2,000 packets pass. Keepalives are cheap, and did no harm until the relay shared its core with their sender.
In `heir` the flood also costs clients on channels about two thirds of their packets, with any program. The controls of `flood`, `keepalives` and `heir` passed.
In `allocate` the lane probably suspended calls at times, when it is still meant to drop those requests. So that row is weak evidence.

## What held

| trial | result |
|---|---|
| 100 earlier cases, before those fixes: late, repeated and crossed packets, moves of floating addresses, void tokens, and upgrades | All passed. On TCP 9 to 12 packets came late after a stall, which the manual allows |
| 48 more, after the first fix | 44 passed, and three open bugs showed. The open `stock/heir.py heir PAUSE=2…` did not show in three tries |
| Rolling upgrades from 0.3.0, among those | None of 1,412 allocations was lost |
| `two_versions.py`: TURN and ICE with video, on UDP and TCP, to a site of 0.3.0 | In each of three runs none of 29,900 packets was lost, late or repeated. The longest gap was 0.17 s, with pauses of 0.12 s |

## What the reading found sound

These verdicts are model-labelled.

| short cut | what it rests on |
|---|---|
| runs in `rtp::age` | An echo, a new stream or a packet that does not fit ends a run before a rule reads its stream |
| the digest of SRTP | A true copy has the same ends. Pieces and all else are still hashed whole |
| calm reviews | Any borrowing of the session voids the calm, and a reminder bounds it |
| TURN's kept route | It has its channel's expiry, and a change of grants or settings voids it |
| a name's signature | The whole name is compared, and its issuer must still be listed |
| gaps in bundles, and blocks | Only speech moves, and never past its own flow. A block goes with its last bundle |
| the socket's filter | It is remade at each change of suspension, and removed when that ends |
| "don't fragment" | Only the lane's thread sends on that socket, and a peer's packets stay together |
| the header's parser | Each length is checked before its use. The changes add no `unsafe` |
| `origins.rs` | Only the token that wrote the record passes, and it stores no message |

## Leads

Only the last was tried.

- Once the fleet secret has been replaced, a thief of the issuer's key who guesses every claim has a party's very token. The other party's token shows nearly all of them. A random claim would close that.
- Tokens of such a thief can fill a lane's 1,024 questions about origins, for 30 s each. An honest party then can't collect there.
- A relay that was paused during a claim reports that whole time as `claim_took`. Its siblings then wait half as long again before they begin an address afresh.
- A proxy's new certificate has a random serial number. If the proxy is removed again before it has reached its cell, no store can revoke that. The stores may warn of it.
- A first check by ICE that has waited 20 ms gets no answer, whatever caused the wait. So a stranger's flood on a lane's own port may stop WebRTC set-ups. A flood that filled the lane could not tell: it stopped new calls, and silenced or spoiled the one that was up, with 0.3.0 too. Try a weaker one.
