# A client's own report in its call's record

Code: `crates/core/record/src/client_report.rs`, `clients/js/src/received.js`.

**The problem.** "Why was that call bad?" is the commonest complaint, and the commonest cause is a downlink. A WebRTC party's RTCP is encrypted, so no relay sees that loss.
A tester's call lost 22% there, and was recorded as usable. [Challenges](../../../docs/operate/records.md#stock-clients) have since given a sample, of six a second. In a story of 20 s they do not blame a downlink that loses 2%, and in a real call they gave 9% for 8.3%.

## What is sent

| option | why or why not |
|---|---|
| A new message on the socket | A relay of `6a4c57e6` closes a socket at a type that it does not know |
| **A field in the request for a status,** which goes each second anyway | Old relays ignore it. It costs no message and no turn of a lane |
| Counts since the last report | One that goes to a dying edge is lost |
| **Counts since the load began, and a number that names the load** | Any edge's latest is enough, so tickets need not carry it. A reload adds a second entry, of eight at most |
| Gaps too | A page polls its statistics, and can't tell a mute, or its own stall, from a gap. Challenges time outages better |

The counts are a new field, `reported`, and not `at_party`. That has bytes, gaps and delay, which would have had to be made up. And a dozen rules take its presence to mean "the library".

## How far it is believed

The socket's token names the leg, so a report can't be filed for the other party. Its numbers are cut down to what the party's edges passed on.
That also guards against an honest browser that takes a leap in sequence numbers for loss. After an edge's failure those counts are incomplete, so a report can then only make a verdict `unknown`.

**The first rule was wrong.** It let a report add blame, but never change a blame that the edges' meters had given. That passed every story, and failed the first trial with browsers.
A page lost 8.3% on its downlink, and was reloaded once. The record blamed the *other* party, for a gap of 426 ms at that party's edge. There were two causes:

- One gap anywhere hid any loss on the downlink. Now the part that added the most harm is blamed, as for the library. So a liar can draw the blame to itself, which the library always could.
- The gap was the reload's. The other browser numbers its packets and sends none while it makes a new DTLS handshake, which looks just like an outage of its uplink. That was so before, too. A second load in the reports then explained such a gap.

## A reload with no report

That left the other party blamed whenever the page sent no reports, as the package of `6a4c57e6` does not. It was a guess in two more ways. A real outage of the sender passed for a reload that had cost it nothing.
And in a long call the sender's ordinary loss was more than one reload explains, so it was blamed again.

| option | why or why not |
|---|---|
| `unknown` for every gap before the edge, unless the receiver reports | No stock client's uplink could be blamed for an outage again |
| Count the receiver's ufrags | They also change at each ICE restart, which an outage of the sender brings on |
| Let the meters skip a handshake | The call would be usable, though its user heard the gap |
| **The sender's edge keeps apart the loss and the gap that span a DTLS handshake of that sender** | It sees that in any client, and a handshake's first byte is not encrypted |

The totals still include them. The line adds `besides_handshakes`, which is what the sender's uplink did at all other times.

| the harm before the sender's edge | the receiver's reports | blame |
|---|---|---|
| is unusable even without the handshakes | any | the sender's last mile |
| is only around handshakes | show a second load | the receiver |
| the same | do not | `unknown`, with `"handshake"` among what was `not_measured` |

A handshake alone does not blame the receiver, since a sender could then blame anyone. An edge of `6a4c57e6` writes no such field, so its lines still blame the sender.

## Trials

`tests/outside/webrtc/lossy.mjs` has two pages in Chromium, with video, a reload, and 10% loss on one downlink. On a shared machine:

| run | the browser lost | the record has | blame |
|---|---|---|---|
| with the first rule | 8.31% | 8.35% | the other party |
| beside two other browser tests on four cores, with eight changes of edge or path | 20.87% | 20.82% | that last mile |
| alone | 10.46% | 10.41% | that last mile |

The second run failed on the *other* party's figure. The trial had compared its report of the whole call with its browser's count since the reload. It now adds both halves, for both parties.

In the third, an edge counted "video" from a party that sent none: a browser's probes. The first bound was for each kind by itself, so audio that an edge took for video could have hidden real loss. It is now for both together.

The fuzz target `report` goes from the JSON to the verdict. It checks that the other direction and the edges' counts do not change, and that no blame moves to the overlay or to the other party. Its 2.2 million inputs found nothing.
