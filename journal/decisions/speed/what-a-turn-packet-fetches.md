# What a TURN packet fetches

Code: `core/turn`: `routes.rs`, `overlay/last_mile.rs` and each `prefetch`. It follows [TURN on the lanes](turn-on-the-lanes.md).

All figures are from eight cores of a virtual machine whose other cores were building, with a load of about 100. So only shares and paired runs mean much.

## The problem

A site of two admitted about a quarter fewer calls by TURN at floating addresses than by ICE, and audio cost only 1.8 times less than through coturn. These are a lane's shares of time before the changes, by `perf`.

| % of the lane | `bench relay turn --io sockets --media audio`, 1,000 calls | `bench peak two-crash-turn-floating`, while calls arrive |
|---|---|---|
| the kernel | 59 | 48 |
| of that, sending to clients; reading them | | 29; 7 |
| `core/turn`, without what it calls | 15 | 15 |
| requests, with their signatures and sockets | | 14, of which about 9 are Allocates, and so not counted as load |
| the switch, the trunks and the edge | 9 | 8 |
| writing records for the heir, and waking its thread | | 2.3 |
| reviews of pairs | 0.2 | 2.0 |

**Floating addresses are not what costs.** The leases have a thread of their own, which took 3% of a core when idle and 9% in the rush, and no lane is woken for a lease.
A record is written for each request and each ticket, and never for a packet. A packet pays only for `sendmsg` with a source address, in place of `sendto`, which is about 2% by the profile.
What sets the row apart is its client. Each party makes four allocations and checks 16 pairs, and one that is refused goes on checking for 8 s.

In `core/turn` the time was waiting for memory. A pair had 1,632 bytes and an allocation 544, and both were fetched whole in each direction: about 55 cache lines.
Yet three lines were not fetched at all, and each cost about as much as 15 that were. The hottest functions were `Pair::prefetch` and `Usage::on_packet`, which only looks for an SSRC in a list.

## Options

| option | |
|---|---|
| a second path for a steady packet, with a record of all its decisions | Not built. Dating a packet changes its stream before it shows whether the packet is steady, so that path would need the slow one's second half too. By count it would save 3 or 4 lines more, and about 2% in instructions |
| **one path, with the fields in the order of need, and two decisions kept** | Chosen. About 22 lines in each direction |
| a socket for each floating address, so that `sendto` serves | Not built. It would take the listener's input unless it were connected to something, for about 2% |
| leaving set-ups out of the load | [Tried before](../../experiments/floating-addresses-measured.md#where-the-calls-go), and it cost usable calls |

The two decisions:

| kept | voided by | checked |
|---|---|---|
| the route of the channel in use: its peer, the way there, and its expiry | any change of the grants, which have no other way in; a reload; the time | on random histories against the grants and the rules, in `stories/routes.rs` |
| what the client's RTTs come to | an answer, a nonce, a move | by an assertion at each use, so in every story and simulated world of a debug build |

## What it gained

Release builds are dear, so only two were timed. Each ran at once with `f3b14ee3`, with 700 calls of audio, twice.

| build | times its calls for each core | also in that build |
|---|---|---|
| "Keep a TURN client's route, and fetch only what its packet needs" | 1.07, 1.09 | short packets with no IP identifier, which alone gave 1.02 and 1.05 |
| "Find the pages of a batch's TURN records together" | 1.10, 1.11 | the stock party's runs, and the first of the switch's changes |

The smaller changes are told apart only by their shares in the profiles of those builds.

| change | % of a lane before | after |
|---|---|---|
| the layout and the two decisions: `core/turn`, with the hints that are inlined elsewhere | 14 | about 11 |
| two cold fields that the compiler read for each packet, in the unused half of an `&&` | 2.7 | 0 |
| reading one word of each record first, so that page walks overlap | 4.5 | about 3.5 |
| no review of a talking client's pair every 150 ms, in the rush | 2.2 | 1.4 |
| one check of a name's signature for all its URLs, in the rush | 2.7 | 1.7 |
| a server reads only the start of a letter for another address; a check is read once | 2.5 | not resolved |

None costs delay or bytes. A user's entry keeps one name more.

## Wrong guesses

- That deciding again was the cost. Callgrind gives TURN about 5,500 instructions for a packet in and out, which is a twentieth of its time.
- That fetching less would halve TURN's share at once. Half of the first gain went to the two fields above, which no reading of the code shows. Only addresses in a profile did.

## Where that leaves the aims

These are of `ed343d6a`, which also has the other work on the lane, the switch and the stock party's record.

| `two-crash-turn-floating`, in turn, seeds 1 to 3 | calls admitted | usable of those hit, % | longest gap, ms |
|---|---|---|---|
| 0.3.0, with `--calls 600` | 466, 590, 594 | 100 in all | 152, 134, 163 |
| now, with `--calls 700` | 600, 707, 713 | 100 in all | 169, 194, 159 |

That is 1.29, 1.20 and 1.20 times, so the aim of 1.2 is met with nothing to spare. Both builds refused calls in every run. [Other runs](what-an-heir-does-first.md) kept only 98%.

| `bench relay turn --io sockets`, at the limit, one run | calls for each core | coturn | times | wanted |
|---|---|---|---|---|
| audio | 735 | 321 | **2.29** | 3 |
| mixed | 570 | 271 | **2.10** | 2.3 |

## What stands in the way

The kernel has 62% of a lane. Three times coturn needs a packet to cost a quarter less, which is about two thirds of all that our code takes. No function of ours has over 2.3%, and `core/turn` has a tenth.
At one load that coturn carries too, where our wake-ups weigh more, the second build gave only 1.57 and 1.63 for 280 calls of audio, and 1.46 twice for 160 mixed ones.

TURN's rules for echoes and margins are still its own, and not [ICE's record](../clients/one-record-for-a-stock-party.md). Nothing was merged here.
