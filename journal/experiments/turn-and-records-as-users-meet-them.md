# TURN's new admission and the new records, as users meet them

A tester who wrote none of it used `76ca64fe` with real clients. It was a debug build on a very busy machine, and each real call was tried once unless a number is given.

## TURN

Two sites of two relays, with names made as [the manual](../../docs/use/turn.md#from-coturn) says. A full link is one of 0.5 Mbit/s, which five of Chromium's audio calls fill.

| tried | seen |
|---|---|
| `fleet_only` with the default policy, Chromium with pion and with Firefox, three calls each | behind home NATs all went direct, and none was admitted. Behind symmetric NATs, or with only TCP, all rode the overlay |
| calls that a full link refused, in Chromium and Firefox | none was ever `connected` |
| a call's sockets were cut on a full link, and it restarted ICE 1.5 s later, while three others asked | it came back after 1.7 s. The other calls lost nothing |
| two calls of the same users, and both restarted at once | both went on, with no loss. A third was refused |
| a call was cut off for 4 s, while its own users and a stranger dialled | it came back, and both new calls were refused |
| the server of five calls was killed on a full link, and they restarted ICE | all five came back, within 3.9 s. No waiting call got a place |
| 720p at 2.5 Mbit/s, with no video in the name | none of 9,978 packets lost, and no freeze |

**Firefox's calls on a full link did not hold.** Some went [silent one way](../bugs/admission/bug-media-within-its-rate-is-over-its-reservation.md) for over 10 s, as they do on `6a4c57e6`.

## Who held the packets that came late by TURN

`meshline sim sweep --realistic --turn` fails some seeds for late packets. We logged each packet as the model of TCP wrote, sent and read it. These counts are of all that came after 400 ms, also those that the judge excuses.

| seed | fault | late | first sent by the last relay after 400 ms | oldest when first sent | oldest when read |
|---|---|---|---|---|---|
| 1007 | a lossy edge, a narrow last mile | 47 | 0 | 346 ms | 1.0 s |
| 1052 | an edge is isolated | 16 | 0 | 97 ms | 4.1 s |
| 1064 | the same | 10 | 0 | 218 ms | 3.3 s |
| 1070 | callers are offline | 16 | 0 | 36 ms | 4.1 s |
| 1079 | a lossy edge | 9 | 0 | 137 ms | 0.5 s |
| 1143 | a cut between a client and its server | 24 | 0 | about 35 ms | 2.3 s |
| 8200019 | callers are offline | 43 | 0 | 41 ms | 7.2 s |
| 8200028 | the same | 13 | 0 | 32 ms | 3.3 s |
| 8200031 | the same, and lossy last miles | 863 | 65 | 635 ms | 2.0 s |

**All but those 65 left in time.** TCP sent them again after a loss, or held them behind one that it sent again. That is [late where no relay sees](../../docs/limits.md#2-each-packet-at-most-once-from-its-own-call-and-in-time).
Seed 1143 is a world of UDP, but the client in question was on its TCP allocation.

The client's model is right, since real TCP does the same. The judge is stricter than the limit: it excuses a wait for TCP only if the party's last mile lost the segment, and not if a fault did. It was left as it is.

**The 65 were late when they came to the first relay,** in three calls' first 1.4 s, and were sent on. In one call the first packets were already 214 ms old, which no relay can know.
But in another, 51 packets of audio had come about 10 ms old, and the next 14 came 243 to 322 ms old and were dated as fresh. Four more then reached the client at 413 to 451 ms. The third call did the same after two timely packets, up to 644 ms.
The timestamps showed that wait, so the limit does not cover it. In both calls the client had just moved to another TCP connection, and so to another pair. The new pair seems to date the stream from its own first packet, without what the old one knew. That [has been mended](../bugs/turn/bug-late-on-a-pair-at-another-allocation.md).

## Records and the dashboard

In `meshline demo`, a page's edge was killed in each of two calls.

| | the page's longest gap | the record's | the record's verdict |
|---|---|---|---|
| first | 180 ms | 171 ms | usable as far as was measured |
| second | 170 ms | 164 ms | unknown |

**For 20 s after a page hangs up, its record is wrong.** Its edges log their last stretches only then, and until they do, the verdict is drawn from the earlier ones.
The first call had lasted 17 s, and the dashboard said "Unusable, because of the overlay. A party's last edge has not reported", 1 second, 0 moves. It had only the stretches before a move in the call's first second, with no media one way. The second read 9 s and "usable" meanwhile, and was right by itself 35 s later.

In the second call, the page said "left london/0 for london/1" after london/1 was killed. It had made that move a second before the kill.

"Add 80 ms" showed as *80 ms slower* within 2.5 s, in all eight looks while it lasted, and was gone 2.5 s after it ended.
