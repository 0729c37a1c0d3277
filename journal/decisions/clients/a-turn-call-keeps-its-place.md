# A TURN call keeps its place

**The problem.** A TURN call is named after two relayed addresses. An ICE restart has new ones, so it asked as a new call, and its own old reservation stood in its way for a minute.
A tester filled a link of 0.5 Mbit/s with five Chromium calls, and changed one caller's network. The call failed, and with a restart every 8 s came back after 65 s. On a free link the gap was 0.4 s, and by ICE 0.24 to 0.36 s.
Chromium also changes pair in its first second. With checks reserving nothing, the tester's 12 calls still held 19 reservations.

Options without figures were reasoned about, and not built.

## What moves

| option | |
|---|---|
| one overlay call for the two users, whose legs move with their tickets | One record, and the edge's own takeover. But two clients may send on different pairs, so packets would have to be handed to another pair than they were sent on. A wrong guess at which call a pair continues would deliver one call's packets to another. Numbers and the filter of copies would have to move too |
| **each pair stays a call, and the reservation moves** | Chosen. A wrong guess moves a reservation between two calls of the same users, and never a packet. It has the names that `6a4c57e6` has |

The edge already had what was needed: a party that restarts without its ticket inherits from its earlier run. The old edge tells the site leaders to keep its reservation under the heir's name, and sends the heir's edge `Kept`.
The price is that a call has a record for each pair that it used.

## Finding the old call

| option | |
|---|---|
| a name of the call in the credential | An app that only changes its servers has none |
| from the far server, with its checks | The first pair that works may not touch either old server |
| a rendezvous point for the two users | State and refreshes for every call, and it may be the relay that died |
| **each end asks every server of its own site** | Chosen. No state, and either old end is enough. It costs up to six small signals to each sibling for each end |

If both parties come back at other sites, nothing is found, and the path would be another anyway.

## Which call it is

Two users may have several calls, and `failOverTurn` gives each call a silent spare. So the names are not enough. Within a session ICE's fragments are exact. Across a restart the SSRC is, unless an app fixes it. A pair that begins with a ClientHello is a new connection.
The client must also have left the old pair for 100 ms, which no second call that is talking can fake. A call is not refused for capacity in its first 0.8 s, so that this can be seen.

Each direction's reservation follows its sender. An end that has yielded carries what still comes in the class of a lapsed ticket, and claims its place back if its client goes on sending there.
pion releases its allocations before it restarts, so a call outlives its allocation by 8 s, unless DTLS was closed. In DTLS 1.3 that alert is known only by its length.

In Chromium on the full link, both gaps were 0.24 s, and one call held one reservation from its second second on.

## Everyone at once

In the simulator 81 calls filled a link of 8 Mbit/s, with 19 more trying. One party of each then changed network. No call was lost in any version. On a free link the longest gap is 0.56 to 0.58 s.

| | longest gap when all move | when a tenth do |
|---|---|---|
| checks, invitations and the edges' first words are best effort | 1.32 s | 0.90 s |
| an heir is admitted without word from the far edge, its invitation goes first, and refused sessions' checks are dropped | 1.32 and 1.46 s | 0.96 s |
| **and a user who has a call at the server may send 1 kB of checks in the class of callers' messages** | **0.70 to 0.72 s** | **0.52 s** |

The second row was a wrong guess: it cut the wait for admission from 375 to 200 ms, and the gaps not at all. The checks themselves were queued. Each agent sends 20 a second, and the link had 0.85 Mbit/s to spare.
Smaller headers would have saved a fifth. A window for each allocation would not have helped, since the first answers queue behind checks that were sent before any could come.

## What went wrong on the way

- An end that had yielded was hung up after a second of silence. With the two clients on different pairs, both calls had such an end, and a pause ended both.
- The server thought that it knew whether its end held the reservation. But the edge had got it back, so the next claim went unanswered. Now the server passes on every claim that fits.
- A ledger was over its capacity in 8 of 150 random worlds with no fault. The far end began to refresh an inherited reservation before the old end had let go of it. Every TURN leg now waits as a leg that has moved does. That left 2 of 100: an end that had yielded still counted for its site's relays, and its handover waited for a tick, so that a quick move back could overtake it. It now holds nothing, and tells the site leaders at once.

## What is left

In 2 of 150 random worlds a ledger is still over its capacity as calls begin, by 5% and by 17% (`meshline sim sweep --realistic --turn --seeds 1 --first 1106`, and 1143). [The cause](../../bugs/turn/bug-a-call-that-changes-site-overbooks-it.md) is a move to a server at another site.
Two guesses were wrong. A call whose parties each leave for another pair is not counted twice, as a story now shows. And having an heir refresh its own route at once, in case the handover had wiped its grant, left both worlds and added a third.
