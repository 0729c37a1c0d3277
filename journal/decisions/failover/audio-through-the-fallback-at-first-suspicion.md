# Audio through the fallback relay at the first suspicion

*Figures are from the fault table's row `site-outage`, with only the library's two audio columns: three seeds from 92,000,000, on measured round trips, and 111 calls in a cell.*

**The problem.** When a site went dark, most of its calls had gaps of 200 to 400 ms. Both directions waited for proof.
A caller on a radio can't tell a dark site from its own stall, so it asked the fallback relay and waited for the answer. A far gateway waited until a second link to the site was silent.

**The options.**

| | |
|---|---|
| move at the first suspicion | not built. A radio stalls every few seconds, and each move costs a reservation and tells the other party |
| put the ticket in each copy, so that the fallback keeps nothing | not built. A ticket is larger than a packet of audio, and the uplink may be what is in trouble |
| **show the ticket once, and send copies** | chosen. The fallback forwards them as best effort for 0.5 s, and tells nobody (`edge/early_audio.rs`) |

The caller begins when an acknowledgement is overdue and no relay at home has been heard for 45 ms, and stops 200 ms later. It does not if its edge is overloaded or its uplink limited.
In the other direction, a gateway that hears no relay of the far site copies audio to the fallback at once.

| usable, % | clean | radio | longest gap, ms | bytes between sites, for each of payload |
|---|---|---|---|---|
| before | 67 | 24 | 403 | 4.39 |
| only the gateways' copies | 77 | 37 | 422 | 4.40 |
| only the caller's | 71 | 54 | 364 | 4.41 |
| both | 94 | 96 | 284 | 4.41 |

**What we got wrong.** At first the 200 ms began only after the uplink's usual queue, and copies were retransmitted. On a mobile network that had stopped, more then went to the fallback than to the edge.
And gateways copied audio even if their link had no way round. In `link-grows-300-ms-longer` those copies crossed the same full link, and 35 seeds of 200 broke promise 1, where none had.

**What it costs.** Each stall of a radio sends a ticket and two or three packets to another site. A relay of `61ee3f41` counts the ticket as malformed, and drops the copies.

**What is left.** A gateway needs its link's round trip to notice, so calls across an ocean still have gaps of 200 to 280 ms. Video waits for the move, and then often does not fit the link to the fallback site.
