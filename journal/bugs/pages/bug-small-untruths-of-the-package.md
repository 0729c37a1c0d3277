# A record ignored late audio, a room took no new token, and descriptions had an address

Status: mended.

**Found by** a tester of pages, phones and rooms, as leads. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has them.

| how it showed | cause | fix |
|---|---|---|
| A page dropped 193 of 980 packets as late, and its record said "lost 0.0%" | The browser counts a packet before the worker drops it | Late audio is reported as lost. Late video is not, since the worker sees frames and no packets |
| A room never joined a call again that had been refused as `expired` (by reading) | The call's name counted as begun | It does when the list has another token |
| Later descriptions had the party's own port in `m=`, and could have its address in `c=` | Only candidate lines were taken out | Those lines and `a=rtcp` have the values of a first offer |
| Each `join` on a phone took time by the square of its earlier calls (by reading) | The storage in memory listed all its keys for each one | It keeps the list |

**Tests.** "audio that the page has dropped as late is reported as lost" in `clients/js/test/received.test.mjs`, "a call whose token has expired is joined again…" in `room.test.mjs`, and "a description tells the other party none of this one's addresses" in `negotiation.test.mjs`. The last row has none.
