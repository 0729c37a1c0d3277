# Whole sites and only links under faults

A tester ran 0.3.0, unchanged, on [the rig of the full fleet](a-full-fleet-with-every-kind-of-client.md): one network namespace for each host, with real delays.
The clients were `meshline connect` and our imitations of ICE and TURN. Each run had two cores of a busy machine, and 6 to 28 calls at a time.

## Found

- [WebRTC callers stay at a site that hears no other](../bugs/webrtc/bug-webrtc-callers-stayed-at-a-deaf-site.md).
- [After a cut, a WebRTC party keeps two edges](../bugs/webrtc/bug-a-party-kept-two-edges-after-a-cut.md), and the next cut can silence it.
- [A drain moves calls into full sites](../bugs/admission/bug-a-drain-moved-calls-into-full-sites.md).

## Held

| what | result |
|---|---|
| A record of 91 dials, while a whole site was killed, paused or cut off nine times, both ways and one way | All 6,571 acknowledged messages came in order. None of 261,183 packets came twice or from another call |
| A record of 86 dials of the library, with all three stores killed or paused, dark sites, a power cut of the whole fleet, and then two old disks | No acknowledged message was missing. From the power cut on, parties were told that mail may be lost, and ended unsettled, as the manual says |
| A site of six relays with gateways, under ten partial cuts, most of them one way | The longest gap was 0.64 s |
| A site's or a link's drain with room to spare, and then kills of other sites and cuts of other links | No gap over 0.1 s in the drain, and 0.31 s at the faults |
| A drain of one relay at a full site, and then its sibling's death | 0.15 s, and all kept their video |
| The first cut of a site's only link, in fleets of two and four sites | WebRTC up to 0.9 s, and the library 0.8 to 1.02 s |
| Every relay killed at once, and started a second later | All 9 calls came back, within 8.8 s |

The power cuts were SIGKILL, so no unsynced write was dropped. The first record, and one with drains and a link narrowed to 30%, ran on overloaded cores, so their gaps and ages prove nothing.

## Leads

- When all that London sent to other sites was dropped, three library calls had gaps of 1.2 to 1.8 s. The two that were traced had left, and gone back to London for 2 s. That was in the overloaded record, and did not repeat with time to spare.
- The library needs 0.9 to 1.02 s when the only link of two sites 38 ms apart is cut. A longer link should break the first promise.
- With a drain's overbooking, a relay's death may harm more calls. One try did not.
- Not tried: real browsers for the three finds, floating addresses, a full cell, and congestion with time to spare. A site of 18 relays did not fit on two cores.
