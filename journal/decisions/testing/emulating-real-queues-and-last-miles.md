# Emulating real queues and last miles

**The problem.** Both runners knew one network: a tail-drop queue of 100 ms, and a perfect 10 ms leg to each caller. Runs behind
real shapers and recorded mobile networks failed in ways that neither could show.

**Links stay virtual.** A link holds no datagrams: it works out each one's departure as it enters, which lets the lab's threads share it
under a short lock. Three things had to fit that.

| need | options | chosen |
|---|---|---|
| a policer | a second model, or the same backlog with nobody waiting in it | the same backlog: it is the virtual scheduling form of a token bucket |
| CoDel, which drops at the head | hold the datagrams, or decide on entry for the time at which each would reach the head | on entry: the order is the same. The bytes behind a datagram are unknown, so those ahead stand in for RFC 8289's one-packet floor |
| a queue that drains at the new rate | hold the datagrams, or tell the queue when the fault will end | tell it. Before, a queue of 1 s at 40 Mbit/s would have taken 1 s to leave a healed 600 Mbit/s link, in place of 67 ms |

One error remains. A link is not told when a fault will begin, so the datagrams that it holds at that moment leave at the old rate.
On a healthy link that is about a millisecond's worth.

**A last mile holds its datagrams.** It belongs to one party, so no lock is needed, and at 1 Mbit/s one packet takes twice CoDel's target,
which makes the floor matter. It lives in `stage::Handset`, around the party, so the simulator, the lab and `meshline load` share it. The runner
imposes only the shortest delay in the scenario, which is also the simulator's lookahead. A party with the plain last mile pays nothing.
In one scenario with a far last mile, dead flows and an `access` fault, the simulator and the lab gave median delays of 205 and 207 ms, longest gaps of
752 and 736 ms, and 11 needless changes of edge each.

**Changes of edge are read from datagrams.** The library reports an edge only once that has admitted it, which is just what a full uplink prevents.
So three media-sized datagrams in a row to another relay count as a move. Only the party's first choice, which an edge's advice can change, is asked of the library.

**The second sweep** costs what the first does: 1.66 and 1.77 core-seconds a seed over seeds 500,000 to 500,299, on a busy machine. Before any relay was changed
for it, 26 of those 300 failed and 63% of the calls hit stayed usable, against 14 and 80% in the first sweep under the same judge.
