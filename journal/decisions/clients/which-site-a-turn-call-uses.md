# Which site a TURN call uses

Code: `turn/overlay/choice.rs` and `refusals.rs`.

**The problem.** A user whose site has one relay gets a second server at the next site, so a call has pairs between up to four sites. ICE begins on the first pair that works, and then moves to the best. A log of every pair's opening, admission and refusal showed three harms.

| what happened | harm |
|---|---|
| A third of the calls began at a second site, which had room. They then moved to the first, and inherited their place though it was full | [Ledgers were overbooked](../../bugs/turn/bug-a-call-that-changes-site-overbooks-it.md), and relays took more calls than they [had time for](../../experiments/turn-at-peak-load.md) |
| A call that its own sites refused went on to its second ones | Its last mile crossed sites, it took the transit's time, and it died with a relay that should only have been on its path |
| Both ends of a call moved to other sites at once. A claim went only to its own site, so it found nothing | The call was up, and was refused as new: a gap of 3.5 to 6 s with no fault |

The first check that gets through is a matter of luck. Checks are dropped until the far client has the candidate and has asked for a permission, and by then an agent is somewhere in its round of 16 pairs.

## Options

The figures are for `bench peak --sim 0.25 gateway-crash-turn-video`, one run each. The overlay's relays at the two ends have time for about 170 of its calls.

| option | calls | usable of those hit | |
|---|---|---|---|
| as it was | 233 | 86% | |
| a head start for the site that a client checks first | 164 | 100% | The commit "Give a TURN connection a head start at the site that ICE checks first". On real processes allocations finish in any order, so it often chose the second site. The idle allocations' head start then ran out when the call was up, which made the third harm common |
| a call that is up tells its users' servers, and new pairs between other sites are barred | 330 | 33% | The commit "Keep a TURN connection that is up between its sites". It ended the gaps, but kept a third of the calls at their second site for good. They died with the transit relay, or with the link that their last mile crossed |
| the same, but a better pair may ask for admission as a new call | not built | | It would bring calls home only while there is room, and needs both mechanisms |
| the home site in the user name | not built | | Exact, but names made for coturn have none, and older relays reject a new term |
| **a head start for the site whose checks show the highest priority** | **174** | **100%** | Chosen |

A check's PRIORITY is in the clear, and is that of its sender's candidate. So one allocation, which hears from all of the peer's servers, knows how the peer ranks them. No server has to tell another, and a wrong choice corrects itself when the better site's first check comes.
The rig's client had sent one priority for all its candidates, and now sends each one's.

Two smaller changes go with it. Each letter names the sites at which its author has seen the peer's candidates, so a server learns where else its own user is.

- **A claim goes to all of those sites,** which ends the third harm.
- **So does a refusal for capacity,** and holds there for candidates that rank no higher. That ends the second. Fewer calls are admitted, as many as by ICE, whose parties are not sent to their fallback site when home is full either. A refusal for want of a path stays at its site.

## Found on the way

**A call could connect without the video that its name stated.** A controlled agent may answer a check and get the handshake before it has sent a check of its own. Its server then took the invitation for a stranger's, and asked for no video. A successful answer now counts as consent too.

**Video that no name stated lost its first packets.** `turnutils_uclient` lost 2 of 1,200 at 1.6 Mbit/s, and 127 of 3,000 at 4. The first guess was the burst before the grant, so video that the edge would drop now waits up to 300 ms for it. That saves a first key frame, and changed nothing for that client.
The cause was the policer, whose debt is a time. The first packets had passed as audio, and had run up 700 ms of debt at 86 kbit/s, which then used up the burst at 1.5 Mbit/s. A TURN leg's debt is now forgiven when its reservation grows. Both modes lose nothing.
