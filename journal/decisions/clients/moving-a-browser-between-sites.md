# Moving a browser between sites

**Problem.** A backend places about one phone in five at the wrong site. The library measures, and corrects that. A WebRTC party stayed at the guess, so its last mile crossed a link that knew nothing of it.
And a relay that stopped handed each party to its standby, whether that had room or not. Two scenarios showed these, in the simulator with measured round trips:

| | the world | what happened |
|---|---|---|
| wrong site | 100 calls from Lyon to Madrid, and 100 more whose Lyon party is placed in Madrid. Their link is cut, and later narrows | No misplaced call stayed usable, and they spoilt 44% of the others. Gaps reached 2.2 s, and six calls got late packets |
| a drain when full | Toronto's five relays are full by bytes. Two get SIGTERM in turn, and each is away for 18 s | 87 and 71% of the calls hit stayed usable, and promise 4 broke |

**What the traces showed.** At the cut, each misplaced party was taken by two other sites at once, which fought over it. It was then handed back to Madrid, its supposed home, and so met the narrow link too.
In the drain, the site admits what four relays can carry, but a hash spreads a relay's parties unevenly. The surplus had its video cut, and only a sibling was ever asked to take it.
By the second drain all parties had forgotten the first relay, as a browser does after 15 s. So 630 Mbit/s had to fit three relays of 200. No choice among siblings can mend that: some calls must leave the site.

## Choices

| question | options | choice |
|---|---|---|
| How does a misplaced party move? | a new kind of move; correct its home | Correct its home. It is then *away*, and all that was built for a dark site applies: the reservation on the link, its shaper, the margins on ages, a place at home, and the way there |
| Who measures? | the edge asks for samples; each offer has an RTT | The offer. It costs four bytes and no message. An offer has one sample at first, which can only overstate. So it may show that a site is near, and never that one is far |
| When is the party moved? | before its call is admitted; afterwards | Afterwards. The third site is checked a second after the first, and no call should wait for that |
| Who knows whether there is room? | load reports; a question to the successor | A question, which [drains](../operations/drains-that-wait-for-room.md) already had. Reports are up to a second old, and all of a relay's parties move within 400 ms. The successor now keeps what it has promised |
| What if two parties share an edge? | each moves alone; both together | Together. Apart, each stream is sent twice |

Going home, a drain, SIGTERM and an overfull edge now all use that one question. Relays of `6a4c57e6` answer it, though they keep no bandwidth. They send no RTT, and drop a measured home from the lead, so a party that they serve stays at the guess.

## Figures

| | before | after |
|---|---|---|
| wrong site: usable, misplaced and others | 0 and 56% | 100 and 100% |
| its longest gap | 2,205 ms | 102 ms |
| its bytes between sites, for each byte of payload | 1.67 | 2.07 |
| a drain when full: usable of the calls hit | 87 and 71% | 100 and 100% |
| its video delivered | 91.4% | 99.7% |
| its calls admitted | 798 | 798 |
| its bytes between sites | 0.25 | 0.45 |

Each scenario depends on only one of the two changes. Lyon was not among the sites that those credentials name, so the parties went to Barcelona or Paris, and their media crosses two links where it crossed one.

On five fresh seeds each, every call of both scenarios stayed usable. In three of the drain's, all 870 calls fitted, so those did not show a full site.
Both also pass on real processes, with 70 and 93 calls, on a busy machine. In 300 seeds of the WebRTC sweep, an early version admitted 9,805 calls where 9,712 were before.

With Chromium, three of four misplaced calls moved from London to Paris. No packet was lost or came twice, and the longest gap was 34 ms.

## What we got wrong

The edge first compared an offer with the least RTT of the party's present path. A party whose NAT had changed its port has a new path, whose first echoes may be slow, and it was moved to another site for that. The edge now takes the least of all paths to that IP address.

Offers counted only if they had heard the party at the edge's own IP address. The first trial with Chromium then moved nobody, since the lab shows each relay another address, as some NATs do. Such offers now count, if the party has never changed its address.

Two more faults showed only outside the simulator:

- The first answer to a check is held for the first candidate. Chromium may begin with a conflict of roles, and then checks again. That check was held too, and first audio took 1,270 ms. It now takes 810, and took 945 at `6a4c57e6`.
- Beside relays of `6a4c57e6`, 5 calls of 50 never connected. The party had chosen the second candidate, which bid for it before it had offered again. It now offers first.

## What is left

- One answering Chromium of those four did not move. That was not traced.
- A party at the third site of its credential has one candidate there, and so no standby.
- A site that the credential does not name can't be measured.
- Until its candidates have measured it, which takes one to three seconds, no link knows of a misplaced party.
- A relay at another site answers for its own bandwidth, and not for its site's spare relay.
- The judge counts a move to the nearest site as needless, if that is not where the party really is.
