# Floating addresses at the peak

Code: `core/floating/floor.rs` and `holder.rs`, `turn/handover.rs`. [The design](../../../docs/design/floating-addresses.md) has the rules.

## The problem

On real processes, [every row of `bench peak` with floating addresses missed](floating-addresses.md#at-the-peak-a-miss): 83 to 99.5% of the calls hit stayed usable, and 34 to 60% with video.
The suspects were all about load: admission that did not count what a lane inherits, an heir that opens sockets, and shedding. **All three were wrong.** With 125 calls, and lanes 11% busy, the row with video still kept only 85%.

A stream is unusable if it loses over 1% and 5 packets. The row's calls last 7 to 16 s, so a takeover may lose about 70 ms of video. It lost 70 to 100 on the way to the client.

## A horizon

The heir dropped every packet that the old holder could have sent, which was all until 40 ms after the claim. It also dropped whatever came while it had no lease, and so did a holder whose lease had only run out for a moment.

| option | loses after a crash, ms | result |
|---|---|---|
| As before | 70 to 90 | |
| The holder sends only as far as its heir has acknowledged | 15 | Not built. When the heir dies instead, all the holder's packets wait 60 ms, just as it takes that heir's clients over |
| The same, but with no heir's word it sends only up to its last probe | 30 to 50 | Not built. A third relay may have held the address in between, which needs two more rules. And a client's own packets are lost for as long anyway |
| The holder's kernel tells the heir of a crash, by closing a connection | near 0 | Not built. It does nothing for a pause, a cut or a power loss |
| **A probe vouches only for the packets of the next 15 ms, and later ones wait** | 45 to 65 | Chosen. It is one rule for every holder, and needs no message |

The lease still lasts 40 ms, so two probes in a row may still be lost. They now cost a short wait, and no packet.
A holder that learns of its heir's term ends its own at the horizon, so that later packets are handed on. A drain's gap is therefore 25 ms longer.

## The next heir

A new holder filled its own heir only once it had the lease. If it failed in those 50 ms, nobody had the records. Its calls also named no standby until their next review, up to a second later.
It now appoints an heir as its term begins. That copy counts as whole only for as long as the holder's own does, since the former holder might still go on alone.
What is left is the time to copy the records, in which the holder and its heir must fail within about 50 ms of each other.

With this and the horizon, four drains within 0.4 s spoil no call. They were not tried one by one on that test.

| found on the way | mended by |
|---|---|
| A relay that was appointed just after the address had left it took the address for its own, since its probes had come back until then | An heir forgets its probes when it is appointed |
| Records overtook the appointment, were dropped, and came again 20 ms later | They wait for the heir's first answer |
| At a site's start two relays began a term within a millisecond, and the address went back under calls 12 s later | A relay looks for a rival just before it begins, and not only at each probe |
