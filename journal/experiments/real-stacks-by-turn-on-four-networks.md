# Real stacks by TURN, on four kinds of network

**The question.** Does an app that only changes its ICE servers connect every time, about as soon as through coturn, and hold one reservation?

The rig had three sites of two relays, with each host in a network namespace of its own. London was 38 ms from New York, a last mile 10 ms, and signalling 40 ms. The apps used trickle ICE and its default policy.
Each user had the minting service's list with `fleet_only`: two servers, over UDP, TCP and TLS on 443, and over IPv6 too in that scene. coturn had the same URLs. Calls went through the two in turn, 20 each.
The program was `da657ad9`. The rig shared four cores with up to three others, on a machine that was overloaded by builds.

## Set-up

These are the ms from the offer to audio both ways: the median, and the slowest. The aim is at most 250 more at the median. **Every call in the table connected.**

| | network | coturn | Meshline | more |
|---|---|---|---|---|
| Chromium | a direct path | 559, 1,982 | 576, 1,308 | 17 |
| | symmetric NATs | 741, 794 | 887, 934 | 146 |
| | one user has only TLS on 443 | 919, 967 | 1,031, 1,071 | 112 |
| | both have only IPv6, and no direct path | 721, 857 | 858, 969 | 137 |
| Firefox | a direct path | 741, 862 | 769, 912 | 28 |
| | symmetric NATs | 843, 1,354 | 1,091, 1,449 | 248 |
| | only TLS | 950, 1,525 | 1,248, 1,965 | **298** |
| | only IPv6 | 799, 898 | 939, 1,118 | 140 |
| pion | a direct path | 1,228, 1,362 | 1,976, 3,040 | **748** |
| | symmetric NATs | 2,580, 2,581 | 3,041, 3,360 | **461** |
| | only TLS | 2,584, 2,743 | 2,763, 3,804 | 179 |
| | only IPv6 | 2,581, 2,680 | 2,882, 3,322 | **301** |

Two seconds after its audio began, each of the 180 relayed calls held one reservation in London's ledger, and each of the 60 direct ones none. Every relayed call had two relayed ends. Seven of Firefox's over TLS still had a second pair open, which had yielded.

While the rig was being set up, one Firefox call over TLS chose its pair, was admitted, and had no audio both ways within 12 s. The machine's load was over 200, and builds were not yet yielding to the rig. It was not traced.

## Why pion is slower

pion forgets a permission that is refused, and asks again at every check of that pair. Its agent waits for each answer. With six relayed candidates and three of the peer's that are refused, a round of checks takes 18 more round trips.

| 8 calls each | coturn | Meshline |
|---|---|---|
| a direct path; names without `fleet_only`, so only the peer's private address is refused | 1,259 | 1,561 |
| a direct path; coturn refuses the same peers as `fleet_only` does | 1,821 | 1,931 |
| symmetric NATs; the same | 2,969 | 3,105 |

So the refusals cost the time, and the overlay adds about 0.13 s. Granting a permission and dropping its packets would be quicker for pion. It was left, since a client would be told of a success that is none.

With only IPv6, pion asks for a relayed address of IPv6. It then reached no peer that had only IPv4, through either server. Chromium did.

## A full link

`turn-on-a-full-link.toml` ran once on real processes, with the model of Chromium. It admitted 81 calls, as many as of the library in the simulator. All 81 then changed network at once, and none was dropped.
The median gap was 618 ms, and the longest 976, which is close to the limit of 1 s. A real Chromium call on a full link of five had gaps of 239 and 183 ms.

## The earlier finds

Ten cases from [the first trials](../decisions/clients/turn-for-every-network.md) all pass, and so do their controls. They cover the default policy, a full link, a strict firewall, 720p, an SFU's key frames and other servers' user names.

## The peak, in the simulator

With the fixes that followed, `bench peak --sim 0.25` kept every call usable and every promise, three times each: `link-cut-turn` with 311 to 315 calls, and `gateway-crash-turn-video` with 160 to 178.
