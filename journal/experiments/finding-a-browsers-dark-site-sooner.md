# Finding a browser's dark site sooner

A WebRTC party can't move itself. A relay at the next site pings its home every 75 ms, and takes it over when four pings go unanswered while the party answers.
In the fault table's outages, audio then stops for 490 to 870 ms. No call had a gap of 1 s, and none whose own site went dark stayed usable.

We tried pings 40 ms apart (`63f754c8`).

| | 75 ms | 40 ms |
|---|---|---|
| median gap in audio, in twelve outages | 489 to 701 ms | 308 to 540 ms |
| the longest | 870 ms | 668 ms |
| usable, of the audio calls on radio that were hit | 12% | 12% |
| failing seeds, of 200 in the WebRTC sweep | 38 | 38 |
| parties taken abroad, in 104 crashes and pauses of one relay | 0 | 1 |

**It is not in.** It made no call usable, and it broke promise 1 in two pinned worlds. In `webrtc-deaf-to-half`, a relay that heard only half of the others took a healthy site's party after 240 ms, before it knew that the fault was its own.
`webrtc-nearest-site-too-far` was not traced.

**Why no speed is enough.** A library caller's packets are copied to its fallback relay, and it drops what comes twice. A browser's can't be, since a site that seems dark may still reach it.
So the far edge must first hear of the new one. With instant detection the gap would still be the party's round trip to the next site, plus the call's own. For the same reason we did not let a gateway's copy start the takeover.
