# The rules of the ICE agent

These are the agent's rules as they stood at `61ee3f41`, most of them made for one bug. [The manual](../../../docs/use/webrtc.md) has what an app needs,
and [the design](the-edge-as-the-far-end-of-ice.md) the reasons. Later changes: [the lease](what-a-standby-may-send.md), [a new address](a-browser-changes-its-network.md), [an unknown age](an-unknown-age-counts-as-old.md), [the two ways of a last mile](a-queue-on-the-uplink.md) and [following a stream](following-a-party-by-its-stream.md).

Towards the relay, the ICE agent stands in for the caller library. It attaches, holds the ticket, and obeys a drain, so the party
is admitted, steered and policed as any other. It shares each lane's port: STUN is known by its cookie, and media by its source.

**Addresses.** A signed check can have a forged source. So an edge also sends an unsigned Binding request, whose identifier is random. Any ICE
agent rejects that, and the error shows that it is there. Until then the address gets no media, and no more bytes than it sent.
Another call's checks are refused at an address for 8 to 20 s after its party was last there, by how slowly that party checks, if it has ever checked from there. A check can also be replayed from another address, so the
edge keeps to the oldest path on which the party still sends, or on which the same socket of the party's still answers challenges. It tries a newer path that the party prefers once in 8 s.
It takes no media from a copy of a path that still answers. A candidate asks the edge before it takes the party unbidden, and one that hears it only [at another IP address](../../bugs/security/bug-a-replayed-check-takes-the-media.md) is the last choice as a successor.

**Roles.** libwebrtc is made the controlled agent, by error 487, and is never given a nomination. It then keeps checking all
candidates, and sends to whichever last sent it anything but STUN. Any other agent is made to control, and nominates for itself. It can't be moved from outside.

**Which candidate is the edge.** Each candidate that hears the party offers itself to the edge, and gets the ticket and the order of succession.
The first successor is the standby. To take over, a candidate *bids*: it sends the party four bytes and a challenge. Only when the party answers does it
attach, under a higher epoch, and tell the others. A relay that is not the edge passes packets to the one that is, so it never draws the party back.
Candidates work each other out from the directory. If that has changed since the credential was minted, they [search more widely](../../bugs/webrtc/bug-a-webrtc-party-swings-after-a-removal.md), and an edge that is no longer listed looks for those that have stopped offering.

| what happens | who bids, and when |
|---|---|
| a call begins | the candidate that gets the first DTLS packet; or the first in the list, after 150 ms without word of an edge, or up to 450 if one of the call's sites is far away |
| the edge is killed, paused, cut off or loses packets | the standby, which probes its trunk to the edge every 20 ms; 150 ms later, the next sibling. A relay that has lost two siblings at once waits 450 ms |
| its whole site is lost | a candidate at the next site, or the one that the relay advises, once [its site's watcher](../failover/one-watcher-for-each-site.md) has found it dark and the party answers. The party goes home a second after a relay there has heard it again, if it [has a place there](../../../docs/design/routing.md#what-is-surely-free); at once if its call is late |
| only the path to the edge fails | a sibling, which the edge asks when its challenges to a silent party are 250 ms overdue, or three in a row to one that still sends; 200 ms later, a candidate at each other site |
| the edge restarts before it is missed | the standby, as soon as its trunk shows the restart |
| the edge drains, or has more than its share | a successor that [has room](moving-a-browser-between-sites.md), at the next site if need be. The old edge carries the party's media until it has moved, so nothing is lost. After 0.3 s that is best effort, as it is at once after any other move. It ends after 8 s, or a pause of 0.9 s |
| a relay that loses packets takes its healthy sibling for dead | that relay; and 150 ms later the sibling, which takes the party back |
| a relay [has lost the others](../../history/paths-and-hops-in-full.md#an-edge-that-has-lost-the-other-relays), and takes them for dead | that relay, until it knows. Then it bids no more, and asks a candidate every 100 ms to take each party that still sends to it |
| the party moves by itself | the candidate that it sends to, once the edge has lost it; if the party has never stayed there, only once in 8 s after three times |

A party forgets a candidate that has not answered for 15 s. If a NAT gives it a new port, the edge knows it by its audio, or else its video, and challenges the new address at once, unless another party there uses the same SSRC. It also tells its first successors, which can then bid there unless the NAT filters them out.
It can't say that it hangs up, so its reservation is kept until it has been silent for 20 s. If it comes back later, it is admitted or refused like a new call. For two minutes, that edge allows this even if its credential has expired.

**Audio and video.** A stream (an SSRC) is video if its packets are large, marked or padded. RTCP travels as audio, and DTLS,
with any data channel, as control: up to 256 kbit/s. Packets of over 1,262 bytes are dropped.

**Late packets and duplicates** are dropped by the last edge, since the party can't tell a packet's age. The last mile is taken to be the whole
of the challenges' round trip, since one direction may be much the slower. A queue on the way down is not counted. The rest is [estimated](../../decisions/clients/a-packets-age-for-a-stock-client.md):

| what may delay a packet unseen | what the edge does |
|---|---|
| a pause of a relay | input is dated by when it reached the host, and expiry is checked [as a packet leaves it](../../bugs/packet-age/bug-late-after-a-relays-pause.md) |
| a queue on the sender's uplink | it [follows the timestamps](../../bugs/packet-age/bug-late-from-a-queued-uplink.md) of each stream, and checks a long wait with challenges. A packet that was overtaken is older by as much. A stream that is new to the relay [begins as old as the last challenge that was answered](../../bugs/packet-age/bug-a-new-edge-takes-a-queue-for-fresh.md) |
| a stall of the sender's host | a packet that follows a silence counts as having waited through it, for up to 50 ms |
| a stall of the receiver's host | it keeps a margin of 30 ms plus the longest silence of that party beyond 20 ms, and at most 50 ms. So a path of over 370 ms by that count carries nothing, nor one of over 350 ms to a party that stalls |
| the queue on the link, to a party that is away from home | it sends a challenge every 40 ms, and counts the queue three times, since it may be growing. A replayed packet also counts the length of the replay. Video is dropped while the queue is 70 ms or more |

**No two relays send the same packet** (`ice/src/custody.rs`), and the sender's edge drops the copies that its uplink makes. A new edge also drops [what the former one may have had](../../bugs/webrtc/bug-an-uplinks-copies-pass-a-change-of-edge.md). Every copy names the same edge and standby, and no relay on the way changes that. The edge lets one copy go on.
When it fails, the standby takes only the packets that it can't have had, and only while a third sibling, the *witness*, does not hear it either.
Without a witness, nothing reaches the party until the far edge has heard of the new one, which takes the call's round trip ([why](../../bugs/webrtc/bug-duplicates-to-a-stock-client.md)).

**An address that falls silent** for 0.7 s, or that another call claims, gets no more media until its party is heard there again, from the edge or from any successor. Nor does one from which only echoes have come for 20 s. A NAT [may have given it away](../../bugs/webrtc/bug-reused-address.md). Until a check comes, only [streams that the party has sent before](../../bugs/security/bug-any-stream-proves-a-party.md) are taken from it. The edge names them to its successors.

**Order.** Video that has overtaken an earlier packet waits up to 10 ms for it at the last edge, so that the party asks for no retransmission.

**Rate.** A call is admitted at its tokens' `video_kbps`. Then the edge keeps the reservation at one and a half times what the party sends:
it asks for more at once, and gives back what has gone unused for 15 s. While it asks, the party may run half a second ahead. When there is no more,
the party is delayed, its video by up to 250 ms and its audio by up to 100 (less on a long path), which makes its own estimator back off. Only beyond that are whole frames dropped, and three a second always pass.
Audio never is. An estimator that is held at its limit keeps finding that queue, so set `video_kbps` above what the app sends: Chromium's 720p takes up to 2,500.

## What a stock client does not get

- **Repair on its last mile**, or of what it sent to a dead edge: three or four packets of audio. It also loses about four that were sent to it, or a round trip's worth at a site of under three relays. It asks for the lost video itself, and may freeze once meanwhile. Between London and Sydney it nearly always does: only the far party can ask for a resend, since the edge has no key, and that takes 280 ms.
- **A quick move to another site.** That takes half a second to a second. Give each site three relays or more.
- **A move from an edge that loses under 15% of its packets**, which is where a trunk counts as lossy.
- **An exact limit of 400 ms.** A stall of its own host of over 50 ms, a queue on its downlink, or a link to a party that is away whose queue more than triples in a round trip, can make a packet later.
- **New candidates.** One that is away for 15 s is gone for the rest of the call, unless the page uses `clients/js`.
