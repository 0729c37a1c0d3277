# The rules of the TURN server

These are the server's rules as they stood at `61ee3f41`. [The manual](../../../docs/use/turn.md) has what an app needs, and [the design](turn-on-the-overlay.md) the reasons.

An allocation's IP address is its relay's in the directory. That, with `ports`, is how one server knows another's allocations.
A client of ICE is challenged every 2 s, and every 80 ms while RTP timestamps or the last answer show a queue, or its media is not RTP.
Without ICE the server has only the round trip of the allocation, which it takes again with error 438 if that is over 200 ms.
In a drain, an allocation whose UDP client has vanished lasts until it expires, usually ten minutes. Relays in the lab do not wait.

## When a client's own server dies

**A TURN client has no standby edge.** If its server dies, or stops waiting for it in a drain, its allocation is gone.
Chromium never moves a minute-old call by itself, and takes 5 to 8 s if the page calls `restartIce()` when the connection is lost.
A page can do better:

1. List two relays, as separate entries of `iceServers`.
2. Read `getStats` often. When audio has stopped, and nothing else has come for 350 ms, put the server in use last, with `setConfiguration`.
3. Call `restartIce()`, and send the new offer over the app's own signalling.

[`clients/js`](../../../clients/js/README.md) does 2 and 3, in [one function](../../../clients/js/src/turn.js):

```js
import { failOverTurn } from "meshline";
failOverTurn(peerConnection);   // the app must answer `negotiationneeded`, as for any ICE restart
```

In 20 deaths of the server of a call in Chromium between London and New York, with instant signalling, audio was back in 0.66 to 1.2 s (median 0.85 s).
But about one in five takes 2 to 4 s, since Chromium is slow to leave the dead pair, and between London and Sydney every one takes over 1.2 s.
In Firefox the app must replace a connection whose ICE has `failed`, since [that sends nothing more](../../bugs/pages/bug-a-turn-call-in-firefox-did-not-outlive-an-outage.md).

**To be back within a second, both pages keep a spare connection.** It goes through the servers that the first does not use, and the package describes it over a data channel of the first (id 254).
When audio stops, the first audio and video tracks are sent there too, until the first connection is mended. That needs no signalling. The app only has to play the tracks that it is given:

```js
failOverTurn(peerConnection, { play: (tracks) => (video.srcObject = new MediaStream(tracks)) });
```

In 16 deaths each, audio was back in 0.41 to 0.57 s to New York, and in 0.60 to 0.79 s to Sydney. The spare costs a second allocation and a second reservation of audio. It is there a few seconds
after the call begins, and again after each move. A call in which one party sends no audio is not helped, and only Chromium was tried.

**To drop what is held up after the server,** both pages call it before they add their tracks, or in the same task. It returns [a filter](../../../docs/use/pages.md#late-packets), whose `count` says how much it has dropped.
It has none if the package's worker can't be loaded, or has not been yet, just after the import. An app that must be sure gives its own:

```js
const late = await lateFilter();   // fails if its worker does not run
failOverTurn(peerConnection, { late });
```

An app that can edit one description does better still [without TURN](../../../docs/use/webrtc.md).

## How two allocations become a call

Each allocation is a party at its own relay's edge, which admits, polices and steers the call like any other. The two are in one
process, so they exchange packets through a queue, with no trunk and no token. The servers number their packets, and so drop duplicates.

1. A client names a relayed address of the fleet, in CreatePermission, ChannelBind or Send. Its server opens
   a **call**, for audio alone, named after the two addresses, and sends a hello to the far address so that the far server
   joins. The hello crosses the open Internet; if it can't, the far server joins when its own client names
   the address, as ICE does.
2. The answer to the request waits for admission, for up to 1.5 s. If there is no capacity, or only a path that the two last miles make late, it is
   **508 Insufficient Capacity**. Packets wait too, for as long as they could still arrive in time.
3. A flow is video if it has RTP packets over 700 bytes, or stays faster than 160 kbit/s, with all headers, for a second. A busy
   data channel counts. At the first such flow the server **reserves video** for that direction.
   That takes a round trip, in which video travels as best effort, at up to 384 kbit/s
   after a burst of 29 kB. A browser starts slower than that; a client that starts at full rate loses some.
4. If video is refused, audio goes on, video is dropped, and the server asks again every 5 s.
   TURN has no way to tell the client. It shows in `meshline_turn_calls_refused_total`.
5. Video's reservation is released after 15 s without video, and audio's after 60 s without any packet, or 10 s without word from the far server. The next
   packet asks again.

Each pair that ICE tries is a call, so two browsers with two servers each can hold audio's reservation 16 times while they connect.
Bandwidth is reserved for 40 kbit/s of audio and 1.5 Mbit/s of video. Up to 384 kbit/s more is carried while
links have free capacity, and the rest is dropped, video first. A `maxBitrate` of 1.4 Mbit/s keeps inside it.

`meshline trace meshline-turn/LOW/HIGH`, with the two relayed addresses in order, shows the call.

## One user among others

A user is the name after the colon in a credential, so give each person their own. At each server, over all its
allocations, a user may have 64 allocations, 128 calls, video on 8 of them, and 20 Mbit/s. A call counts against each user who names
its pair or sends on it, and not against one who is only called. Packets beyond the quota of calls are counted in `over_quota`.
A user may also start only twice its quota of allocations, and of calls, in 16 s: 8 and 16 a second, after a burst of 128 and 256. Releasing
gives none of that back. Beyond it, requests get 486 or 508.

Every user with traffic to peers outside the fleet is assured an equal share of `direct_mbps`, and may borrow what the others
leave. New allocations get 508 only when that rate is used up and a share would be under 3 Mbit/s.

Servers do not coordinate, and a credential is good at all of them. So one user can still reserve 8 video calls, about 13 Mbit/s, at each
server that it can reach. Lower `video_calls_per_user` where many servers share a thin link.

## Strangers

- Peers that are not on the public Internet get 403: private, loopback, link-local, shared and multicast
  addresses, and every IPv4-mapped, NAT64, 6to4 and Teredo form. Of the fleet's own addresses, only the
  relayed ports are reached.
- Nothing is kept for a UDP client until it has shown a credential with a nonce that is bound to its address.
- A challenge, and the answer to a Binding request, are larger than the request. So an IP address with no
  allocation or connection gets at most 100 replies a second, after a burst of 200.
- An IP address, or an IPv6 /64, may open 100 connections a second, after a burst of 200. Each has 10 s to speak and to finish its TLS
  handshake. Of those that have not, 1,024 are kept, and then the address with most loses its oldest.
- After that, a connection with no allocation is closed within 30 s, or when 1,024 more have come.
- A port is drawn at random, and is left unused for a while between owners. A client that goes on sending to an allocation that
  has ended does not reach the port's next owner, unless that one names it.
- An allocation is sent no data once another client has shown a credential from its UDP address, until its own client is heard again. Nor is it once a client of ICE has been silent, and left its challenges unanswered, for 0.7 s. It is challenged when a peer in the fleet sends to it.
  [Before that](../../bugs/turn/bug-a-turn-address-was-sent-anothers-call.md), whoever has the address gets the data.

`/metrics` has `meshline_turn_allocations`, `meshline_turn_calls`, and a counter for each field of
[counters.rs](../../../crates/core/turn/src/counters.rs).

## Threads

TCP and TLS connections are read and written by one thread, and another does their handshakes. A flood of TLS hellos from many
addresses can delay new connections, but takes no time from the threads of established ones.

The server has a worker for each of its relay's lanes, or for each core if those are fewer. The kernel shares the UDP clients among them
(`SO_REUSEPORT`), and connections are dealt in turn. Quotas, ports and rate limits are common to all. A flood of the TURN port does not occupy the lanes,
but beyond what a worker can read it costs that worker's clients their packets. [The journal](../../decisions/clients/turn-on-the-overlay.md) has the figures for floods,
and [for the cost of a call](../../decisions/clients/turn-without-a-caller.md).
