# Rooms of up to four, as calls in pairs

Code: `clients/js/src/room.js`, `/v1/rooms` in `crates/runtime/minter`.

**The problem.** A tester who tried Meshline as an app's engineer could not add a third person. An app that needs a small group once will then use an SFU for all its calls.

## What a room is

| option | for | against |
|---|---|---|
| Relays copy one uplink to several receivers | One uplink, and not three | It needs a shared key, a rate for each receiver, and state in transit. That is an SFU, and [the sidecar](../../../docs/use/sidecar.md) already serves those |
| **A call for each pair** | Relays do not change. Failover, messages, admission and records work as they are | Three copies on the uplink, so four people at most |

None of the options on this page but the chosen ones was built.

## Who knows the members

The minting service keeps no state, and any number run side by side. A list that pages pass to each other would need agreement, and would still need the backend for each credential.
So the backend has the list, and `update` takes all of it. A repeated list, a reload and a missed update then need no rule of their own.
The answer is a flat list of `{user, peer, credential}`, so that entering, leaving and "what does this user get" are each one filter.

The service takes one newcomer at a time. Two who enter at once get a call with each other only if the backend counts the first before it asks for the second. The example does, and has a test in which the answers come in reverse order.

## Who leaves when a call is refused

Both ends of a refused call are told. If both stayed, two people in one room would not hear each other, and the others would not know.

| rule | what goes wrong |
|---|---|
| Whoever has had no admitted call for some seconds | It needs a timer. Two who arrive together both leave, and so does a host who waits alone |
| Admit a newcomer's calls all or none, at the relays | Three calls have up to six edges, and relays would have to know of rooms |
| **Party B leaves, and the service makes the newcomer party B** | Exactly one leaves, with no message. But "newcomer" means the later to be minted. A member who is offline can return, and have a newcomer refused who has talked meanwhile |

The first draft took any refusal for "does not fit". But `denied` and `expired` reach both ends too, so an operator's denial of the first member would have emptied the room. Only `capacity`, `unreachable` and `slow` count, and only for a call that was never admitted.

A tab that another has replaced must not hang up its other calls, since the new tab is taking those over.

## Trials

`clients/js/test/four.mjs` runs the example in four Chromium processes, with video of 160 by 90. They play each other's sound and pictures after an edge's crash, after a reload, and after the first caller has left.
It passed ten times of ten, in 18 to 20 s on four cores of a shared machine with a load of about 200. It waits for conditions, and does not time gaps.

With Firefox for two of the four, those two got no media. That test has the lab's relays on 127/8, to which Firefox sends nothing, and the other tests put a NAT between them.

`tests/outside/webrtc/full-room.mjs` has a link with room for one call. A newcomer with one call that fits and one that does not was refused in three runs of three, and the members lost no packet of audio.

A tester who had not written the code ran three Chromiums and a Firefox behind NATs. Five faults left 12 streams of 165 messages exact. A refused newcomer, its reload and its return, a second tab, a denied member and stale entries did as the manual says.
The tester's one find is that a denied person gets three `left` and no `ending`. The manual now says so. Phones were not tried in a room.
