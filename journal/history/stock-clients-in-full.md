# Stock clients, with every rare case

These rules held when 0.3.0 was written. They were moved here to keep [the manual](../../docs/use/joining.md) short, and the manual decides where the two differ.

## WebRTC through TURN

### Stopping a relay

An allocation at a [floating address](../../docs/operate/floating-addresses.md) moves to a sibling at once. No other can. So on SIGTERM a relay fails `/readyz`, answers new Allocates with 508, and serves the others for up to `turn.drain_s` (an hour), or until a second SIGTERM. A drained relay answers new Allocates with 508 too, and serves the others.
Only then does it move its other calls. The systemd unit waits as long, and Docker needs `--stop-timeout`.

### Which promises hold

| promise | between two allocations of the fleet |
|---|---|
| Media again within 1 s | For any link, and any relay **but the client's own server.** For that one too on UDP at a [floating address](../../docs/operate/floating-addresses.md), or [without TURN](../../docs/use/webrtc.md) |
| At most once | For RTP, SRTCP and DTLS, even after a NACK. So use RTX (RFC 4588), as browsers do. For other data, once 16 packets in a row have differed, until one is sent three times or over 64 in a row are repeats |
| Never from another call | But a client that has vanished is still sent its call, for 0.7 s. If it answers only its peer's checks, that counts from the next one. Without ICE it is ten minutes |
| Never after 400 ms | The server [measures each last mile](../../docs/use/turn.md#how-a-packet-is-dated), and [misses some queues](../../docs/known-issues.md#timely-packets-are-dropped). It does not repair a last mile |
| Control messages | None. Keep the app's own signalling |
| Refused rather than degraded | [Audio and video are admitted in turn](../../docs/use/turn.md#how-two-allocations-become-a-call) |

### How a packet is dated

A packet that comes later than its RTP timestamp explains has waited on the uplink, until something shows that it has not. So keep timestamps running with the clock, also while muted (RFC 3550, section 5.1).

| client | how the server asks it | if its timestamps fall behind by the deadline |
|---|---|---|
| Browsers, GStreamer, aiortc | an unsigned Binding request, which it rejects | it loses a round trip of media |
| pion, libdatachannel, werift | its peer's ICE checks, which the server repeats while packets seem to wait | the same |
| Without ICE | error 438 at its next request, which it retries. Another of its streams may also show that there is no queue | it is not heard until that request, and is then told to refresh within 10 s. On TCP its allocation ends after 10 s unheard, which `meshline_turn_silenced_total` counts |

A client of ICE that moves to a new pair is asked at once, and its first packets there wait for the answer.
A client of ICE also gets error 438 after 2 s of late packets with no answer. Its lifetime is not shortened.

Reports and data channels have no timestamps, so a client of the first kind is asked 12 times a second while it sends no RTP.

### When a client's own server dies

Chromium takes 5 to 8 s to move, if the page calls `restartIce()`. [`clients/js`](../../clients/js/README.md) is quicker. List two relays, and call it in both pages before they add tracks:

```js
import { failOverTurn } from "meshline";
failOverTurn(peerConnection, { play: (tracks) => (video.srcObject = new MediaStream(tracks)) });
```

| option | what it does | gap in Chromium, London to New York |
|---|---|---|
| none | restarts ICE. The app must answer `negotiationneeded` | 0.7 to 1.2 s; one in five takes 2 to 4 s |
| `play` | keeps a spare connection, described on data channel 254. It costs a second allocation, and both parties must send audio | 0.4 to 0.6 s |
| `late` | takes [a filter of late packets](../../docs/use/pages.md#late-packets) | |

In Firefox it wraps `setRemoteDescription`, so that a restart keeps the DTLS roles. There the app must replace a connection whose ICE has `failed`. A move needs a new allocation, so give the connection new `iceServers` by `setConfiguration` before they expire.

### How two allocations become a call

1. ICE's checks cross the overlay and reserve nothing. So a call that goes direct takes nothing.
2. The first other packet on a pair opens a call, for audio and any video that the user names state. Its DTLS handshake can't finish until that is admitted, which adds one round trip between the sites at most.
3. Other video is reserved when it is first seen, at 1.5 Mbit/s. That takes a round trip, for which a large first key frame waits, up to 300 ms. Either reservation then follows what is sent, with half as much again to spare, up to what the name states or else 5 Mbit/s.
4. Video is released after 15 s without any, and audio after 60 s without use. Either is then asked for as new. A call that its client still uses keeps its place, however long the far server is away.

A call is refused if there is no capacity, or no path that is in time. If a user has servers at several sites, the one that its ICE ranks first has a head start of 2 s. The others are for when that is down or cut off, and not for when it is full.

| what is refused | what the client sees |
|---|---|
| a call with ICE | `connectionState` never becomes `connected`. Its checks then go unanswered, and the server asks again every 5 s for as long as they come. `iceConnectionState` can be `connected` meanwhile, so don't go by that |
| a call without ICE | **508** to its ChannelBind, whose answer waits up to 1.5 s for admission. If it only uses Send, its packets are dropped |
| more video than it was admitted with | Audio goes on, with the video that was reserved before: the server delays it, and then drops whole frames. It asks again every 5 s |

### When a call changes its pair

ICE moves a call to another pair when it finds a better one, and in a restart, as after a change of network. The new pair takes over the call's reservation, with its video.
That works at any server of the fleet, on a full link, and when one of the two old servers has died. One party must still have a server at its old site.

It needs the same two user names, and the client must have stopped sending on the old pair. A second call of the same users is admitted by itself. The servers tell the two apart like this:

| the new pair | continues a call that has |
|---|---|
| has checks | the same ICE user name fragments |
| begins with RTP or RTCP, and no DTLS handshake | carried that SSRC |
| begins with a data channel's packet | carried no RTP |
| is bound by a client without ICE | fallen silent in that client's direction alone |

A call of ICE keeps its place for 8 s after its allocation has ended, unless a client has closed its DTLS.

`meshline trace meshline-turn/LOW/HIGH`, with the two relayed addresses in order, shows the call on that pair. `/metrics` has [these counters](../../crates/core/turn/src/counters.rs).

### One user among others

A user is the name after the colon, so give each person their own. A user's call can [pass its place](../../docs/use/turn.md#when-a-call-changes-its-pair) only to the same two names. At each server a user may have 64 allocations, 128 calls, video on 8 of them, and 20 Mbit/s. Beyond that, requests get 486 or 508.

### Strangers

Peers that are not on the public Internet get 403. Of a relay's own ports, only relayed ones and its lanes are reached, and the lanes only with STUN, DTLS and RTP. So a [party of ICE](../../docs/use/webrtc.md) behind a strict firewall can use the fleet's TURN too. An address with no allocation gets 100 replies and 100 connections a second.

There is no DTLS to the server, TCP to peers, mobility, DONT-FRAGMENT, ICMP or SHA-256. An allocation has its relay's address family, or IPv6 if the client asks for that and the relay has `ipv6`. [The journal](../decisions/clients/the-rules-of-the-turn-server.md) has the finer rules.

## Stock WebRTC

### How it works

The edge stands in for the library, so the party is admitted, steered and policed as any other. See [the rules](../decisions/clients/the-rules-of-the-ice-agent.md) and [trials with browsers](../../tests/outside/webrtc/README.md).

| | | limits |
|---|---|---|
| addresses | An address gets media while it answers *challenges*, which are Binding requests. A party whose NAT changes its port is followed by its stream, and loses a round trip of what it was sent | A candidate that is away for 15 s is gone for good, except with `clients/js` |
| whose address | Pages, sidecars and stacks that take pion's step sign their answers, so nobody else can keep their address. Any address gets no more media once another call's check has come from it | An address whose party has left is sent its call for 0.7 s. A bare party's is for 8 to 20 s, if its next owner answers challenges, and until that one checks if it sends a new stream |
| failover | libwebrtc gets no nomination, and so follows the candidate that last sent it data. The standby sends, and takes over | A party loses about four packets of audio that it sent, and two that it was sent. Give each site three relays, or it is more. A [dark site](takeovers-in-full.md#a-dark-site) costs 0.1 s and two round trips to the next. Under 15% loss causes no move |
| loss | The overlay repairs it. No two relays send the same packet | The last mile is not repaired |
| late packets | The last edge drops them, by [an age](../decisions/clients/a-packets-age-for-a-stock-client.md) estimated from RTP timestamps and challenges | A path of over 350 ms may carry nothing. A packet can still be held up after its edge, as on [TCP](../../docs/use/networks.md#stock-clients-on-tcp) |
| rate | The reservation follows what is sent, and ends after 20 s of silence | Beyond it, video is delayed by up to 250 ms, and then loses whole frames. A data channel gets 256 kbit/s |

## Joining a call by WebRTC

### Who can call whom

| the party | what it does with its credential |
|---|---|
| a page | `join` |
| [a phone](../../docs/use/joining.md#phones) | `join`, on its own `RTCPeerConnection` |
| a server | gives it to [the sidecar](../../docs/use/sidecar.md) |
| a TURN user, whose app knows nothing of Meshline | uses its `iceServers`. The backend passes each description for it through `descriptionFor(credential, description, userAgent)`, and passes on no candidates. pion, libdatachannel and werift [need one more step](../../docs/use/webrtc.md#what-the-app-does), or they don't connect |
| any other stack | makes [the same edit](../../docs/use/webrtc.md#what-the-app-does), with the credential's `floating_candidates` if it has them |

| calls | a page | a phone | a server | a TURN user |
|---|---|---|---|---|
| **a page** | media, messages | media, messages | media | media |
| **a phone** | media, messages | media, messages | media | media |
| **a server** | media | media | media | media |
| **a TURN user** | media | media | media | media |

Each of these calls outlives the death of either party's edge. With [floating addresses](../../docs/operate/floating-addresses.md), so does any stack on UDP, and it outlives its TURN servers too.
Without them, a TURN user does only if it has libwebrtc, and then also outlives the first of its two servers. If one relay has come to be both its edge and its server, that relay's death costs seconds.
[`pairs.mjs`](../../clients/js/test/pairs.mjs) makes them with Chromium, native libwebrtc and pion, and kills the edges. None can call [the library](../../docs/use/clients.md).

### When a network is in the way

| the party reaches | `join` |
|---|---|
| an edge, by UDP or by TCP | connects, and uses no TURN |
| only TURN, or only TLS on port 443 | adds the credential's `iceServers` after 1.5 s without an answer, and connects through one of them. In mid-call that takes 3 to 6 s, and works until the credential expires |
| nothing | gives an `error` with the `code` `unreachable` after 4 s, and keeps trying until you hang up |

If the WebSocket opens and only media is blocked, those times count from the exchange of descriptions. The other party is told nothing.

Credentials have `iceServers` if the fleet was made with `--turn`. They include TLS for each relay that [serves its `wss:` URL](../../docs/operate/deploy.md#browsers) on its own TCP port.
They reach only the fleet, and count against [the TURN server's limits](../../docs/operate/configuration.md#turn) for the user and for `direct_mbps`.

### Phones

The package needs no DOM, worker or web storage. Give it the `RTCPeerConnection` of `react-native-webrtc`, or of any other binding of libwebrtc.

- It needs `WebSocket`, `AbortController`, `URLSearchParams` and `performance.now`. Messages also need WebCrypto, `TextEncoder`, `TextDecoder`, `atob` and `btoa`.
- Call `call.networkChanged()` when the system reports a new network.
- Unacknowledged messages are kept in memory. To keep them through a restart of the app, give a synchronous `storage`.
- Only the edges drop [late packets](../../docs/use/pages.md#late-packets).

When Wi-Fi fades and cellular is up, the call moves in under half a second. A network that libwebrtc has not seen needs an ICE restart, which takes one to two seconds, and once took three.

**This was run on native libwebrtc under Node on Linux, and not on a phone.** The test hides what React Native's connection lacks.
Metro bundles the package and Hermes compiles that, but it was not run there. Android, iOS, real radios and an app in the background were not tried.

## How callers reach relays

### The library

When an edge stops answering, the library races the ways to it, as Happy Eyeballs does (RFC 8305). It tries both families after 100 ms, and TLS 250 ms later.
It goes back to UDP as soon as that answers. TLS only passes firewalls, so any certificate will do: the session inside proves who the edge is. HTTP proxies are not supported.

### Which site

A credential names edges at the home that the backend guessed, and at two of its neighbours. The library pings all three sites, and dials another
if that is quicker by 5 ms three times in a row. A caller whose UDP is blocked stays at the guess.
A WebRTC party [that can outlive its edge](../../docs/use/webrtc.md#what-the-app-does) begins at the guess. Its candidates measure it, and [move it](takeovers-in-full.md#a-webrtc-party-between-sites) to a site that is quicker by 5 ms, usually within 10 s and unheard. Other stacks stay.

### Stock clients on TCP

A WebRTC party's [candidates](../../docs/use/webrtc.md#the-credential) list all four ways, and its edge draws it to the best one that answers.
Chromium's ICE has no TLS, so a firewall that insists on that needs [the credential's `iceServers`](../../docs/use/joining.md#when-a-network-is-in-the-way). It also gives up a TCP candidate for good when that relay restarts.

TCP delivers whatever was written, however late. So a relay writes no media while an acknowledgement is overdue. What it wrote in a stall's first round trip and 40 ms is [about three packets of audio](../decisions/clients/a-stalled-tcp-connection.md).
BBR holds media back every ten seconds, so a stock client's connection uses CUBIC or Reno in its place.
Those come late, unless the page uses `clients/js`, which drops them.

### What was measured

[These cases](../../tests/outside/networks/README.md) ran real relays in network namespaces on one busy machine, with no added delay. TLS takes three more round trips than UDP.

| | the library | Chromium |
|---|---|---|
| first audio | 44 to 194 ms | 0.2 to 0.4 s |
| the same, when UDP is dropped | 573 to 728 ms | 0.6 to 1.3 s |
| gap when the edge is killed, over TCP | 61 to 88 ms | 26 to 54 ms |
| gap when IPv6 is dropped in the call; when UDP is | 177 to 183 ms; 398 to 494 ms | |
| gap when the MTU falls to 1,200 | 63 to 115 ms | |

[The journal](../decisions/clients/reaching-a-relay.md) has more figures, and the finer rules.

## A server as a party

### When something fails

| what | then |
|---|---|
| the edge dies or drains, or its site goes dark | as for Chromium, but a relay that returns is always used again |
| the sidecar restarts | calls go on from `DIR`, if it is back before the server's ICE fails. It has no standby, so have it restarted at once |
| `DIR` is new or lost | a server on another host can connect only after 35 s, so that no calls cross |
| it stalls | packets that have waited 30 ms (50 on the way up) are dropped, so none is late |
| it starts with another address family, or too few open files, for the parties in `DIR` | it exits, and leaves them to the next start |
| the server dies | its port is sent the call for 0.7 s more. Its parties leave the overlay after 30 s, and are removed after 10 minutes. A new connection can take a party over, by steps 2 and 3. If that has the old one's address and is silent for 0.5 s, the sidecar checks it from a new port |
| the other party is denied | the state is `refused`, with the `refusal` `denied`. `PUT` a credential again to wait for a successor |
| a credential expires | an admitted call goes on |
