# Admitting a TURN call when it is used

**The problem.** A permission for a relayed address opened a call, so every pair that ICE tried reserved audio for a minute. The minting service gives two servers with two URLs, which makes 16 pairs.
A tester found that 2 or 3 of 12 Chromium calls connected on a link with room for 30. A call that went direct took 16 reservations, and ten restarts in 20 s left 308. No rig had seen it, since each gave a party one allocation.

All times here are from the offer to audio both ways, on real processes in network namespaces, with London 38 ms from New York and 85 from Singapore, last miles of 10 ms, and 40 ms of signalling. The machine was busy.

## What opens the call

The tester tried four rules in Chromium, between symmetric NATs. coturn took 697 and 1,002 ms.

| a call is opened by | New York | Singapore | admitted for each call | |
|---|---|---|---|---|
| the first check, which waits for it | 999 | 1,373 | 4 to 5; Firefox 8, pion 16 | direct calls reserve too |
| the handshake, which waits | 997 | 1,439 | 1 | |
| a check with USE-CANDIDATE, and the handshake waits | 932 | 1,234 | 1 to 2 | Chromium and Firefox nominate before they have chosen |
| the handshake, which does not wait | 786 | 1,015 | 1 | a refused call showed as `connected`, and was silent |
| **the handshake, of which only what is encrypted waits** | **881** | **1,170** | **1** | chosen |

The fourth is the quickest, and a wrong answer. The trial hid most of that by making handshakes wait for a minute after any refusal, but the first refused call still connected.

No handshake finishes without an encrypted Finished. So datagrams that hold only plain records may pass: all of the first round trip in DTLS 1.2, and the ClientHello in 1.3.
Admission itself took five or six one-way trips, because the edges first had to find each other. But each server knows the other's relay and last mile from its checks, and tells its edge (`ToEdge::Expect`), which asks the site leaders at once. A handshake now waits for one round trip at most.

| medians of 5 to 8 calls, in ms; every call connected | coturn | Meshline | admitted for each call |
|---|---|---|---|
| Chromium, direct | | 516 | 0 |
| Chromium, symmetric NATs | 734 | 881 | 1 |
| the same, to Singapore | 992 | 1,170 | 1 |
| Chromium, one user has only TLS | 893 | 1,019 | 1 |
| Chromium, policy `relay` | 622 | 809 | 1.9, of which one is given back |
| Firefox, direct | | 597 | 0 |
| Firefox, symmetric NATs | 722 | 911 | 1 |
| Firefox, one user has only TCP | 827 | 972 | 1.2 |
| pion, direct | | 1,439 | 0 |
| pion, symmetric NATs | 2,560 | 2,799 | 1 |

## How checks travel

| option | |
|---|---|
| straight from port to port | A forged source would get STUN to a client |
| inside the signed hello, from port to port | The trial. With the link between the sites cut, it needed receipts and a timer to open calls, 16 at a time, and set-up took 4.5 s |
| **as signals of the overlay** | Chosen. They go round a cut, and need no tag. The same cut took 2.6 s, by a path of 200 ms each way |

They are best effort, like all that a call causes before it is admitted. A first letter goes to every worker of the far server, and the answer names the one that has the port.

`6a4c57e6` drops such a signal, and counts it as malformed. It still opens a call for each permission and sends its hello. A pair that has had a hello and no letter sends its checks in that call. With New York on that release, 19 of 19 calls connected, with 16 admissions each as before.
If the link between two such servers is also cut, the hello does not arrive, and the call does not connect.

## What a refused client sees

ICE has no request to refuse once its checks have passed. So `connectionState` stays `connecting`, and `iceConnectionState` is `connected` until the checks fail. At first only the refused pair's checks were dropped. The agent then went through its other 15 pairs, checking 20 times a second over a link that was full.
Now each server tells its site, and the session's checks are dropped on every pair. The refused pair asks again every 5 s while checks come.

A client without ICE has nothing to fail. So its ChannelBind still opens the call and waits, and that mechanism could not be deleted. CreatePermission no longer does either.

## When a call ends

A call that has carried only a ClientHello ends after 1.5 s. One whose connection left it within 2 s, as for a direct path, ends 7 s after its last check. Checks that come over 7 s apart no longer keep a call, which is what held Chromium's spare pair for good.

A first rule kept every call of ICE only for as long again as it had been used. It failed two stories in which a young call pauses, and rightly: an admitted call must not lose its place for a pause.

## Video

Video had a fixed 1.5 Mbit/s, and Chromium's 720p lost 5.6 and 6.7% at 1.7 to 1.85 Mbit/s. It now uses the follower of ICE's parties, and lost none of 14,595 packets at 2.5 Mbit/s.

The follower asks for the whole limit when a camera comes on. With one default limit of 5 Mbit/s for everyone, that would refuse most video on a thin link. So the first request stays 1.5 Mbit/s, and a stream that gets 0.4 s ahead of its reservation asks for the limit.

At first a limit in the user name was only a limit. The simulator's first TURN callers showed why that is not enough. On a link for four video calls, nine connected and five never had video. And on a wide link 9 of 20 lost about 17 packets of a key frame that was sent before its grant.
So a name that states video is admitted with it, as a party by ICE is. A name that does not still has both faults, since nothing tells the server beforehand.
