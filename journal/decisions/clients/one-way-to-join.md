# One way to join, for pages, phones, servers and TURN users

**The problem.** A tester tried Meshline as the engineer of a calling app would, and would not have switched. The fleet came up at the first try, even behind NAT. What stopped her was the way in. Each of four gave only some of the benefits, and the backend had to choose one before it knew who would answer.

| what the tester found, at `6a4c57e6` | |
|---|---|
| When Wi-Fi faded, `clients/js` lost 0.32 to 0.36 s. Bare libwebrtc, TURN and direct ICE lost 3.7 to 3.9 s | That was the best thing that she saw, and phones could not have it |
| `joinServer` could call a bare libwebrtc party | No page said so |
| Behind a firewall that passes only TLS on port 443, a page was `connecting` for 25 s, with no event | With any TCP on that port it connected in 2 s |
| Calls' credentials had no TURN servers, and the minting service's URLs had neither TLS nor port 443 | With `turns:` given by hand, a page reached its edge and had a standby |
| A call that lost 22% on a page's downlink was recorded as usable; there are no groups, and no relay that joins by itself | Not done here |

Her rig had three sites of two relays and a Chromium for each user, each behind its own NAT, on a very busy machine. Two more of her findings were bad checksums of that rig's own making.

## One credential

| option | for | against |
|---|---|---|
| Delete the claim `pages` | One word less | The mailbox acknowledges before the receiver has come. So the library would again [be acknowledged for what a page can't read](../../bugs/pages/bug-library-calls-a-page.md) |
| A new claim | A better name | Relays and clients that are released know only `pages` |
| **Keep it, and let it mean "WebRTC, of any kind"** | Such a token already served the sidecar and stock clients. A backend does know whether its app uses the library | The name is too narrow |

## One `join`

The app's signalling is now an option of `join`, and `joinServer` is that option by another name.

We did not make one call use both the app's signalling and messages. Its messages to a server would be acknowledged by the mailbox, and never read. A reload would also have two owners: call control, which starts a new offer, and the app. So the two parties must choose alike.

**A TURN user** reaches its ICE edge through the fleet's TURN. Its backend edits the description, with `descriptionFor`, so the app does not change. It then has a standby as any party of ICE has. Joining a TURN allocation to an ICE leg inside the relay was not built: it would be a third kind of call, and would still die with its server.

## When to use TURN

| option | |
|---|---|
| From the start | No wait. But each call would take up to six allocations (two servers, three transports) that few need |
| **After 1.5 s without an answer** | An edge answers a check whether or not the call is admitted, so silence does mean that there is no way. It needs an ICE restart, which the package can do alone |

A page with only TLS is admitted 2.7 s after `join`. With no way in, the error came after 4.04 to 4.05 s. It does not end the call, since a network may be slow or come back.

The servers' names are `fleet_only`, have the token's video, and expire with it. A longer life would outlast a denial of the call, which TURN does not see.
The URL for TLS is made from the relay's `wss:` URL, since that name has the certificate. The shared port needed no change: TURN, WebSockets and ICE on one port 443 worked at the first try, as did TURN to a lane.

**Which servers.** At first they were the call's first two edges. The relay that died was then usually the party's edge and its server at once, and its standby [sent to the dead allocation](../../bugs/turn/bug-an-edge-that-is-also-the-turn-server.md). Now they are the last two edges at home, so a death is one fault or the other.

| gap in ms, on a very busy machine | the first edges | the last edges |
|---|---|---|
| a TURN user's edge is killed | 57 to 621 in 10 trials, and 3,400 to 5,300 in 3 | 54 to 107, in 15 |
| the edge of a page with only TLS | 320, 1,096, 1,134 | 55 to 107, in 3 |
| a TURN user's server is killed | | 207 to 264, in 4 |

With 16 calls at once, all but one behind that firewall, half of them TURN users, one relay's death cost at most 243 ms. The next cost at most 361, but ended the call of a TURN user who had now lost both servers. Pages allocate again.

**A firewall that closes in mid-call** took 7 s, and once 27 s. There were two faults. The edge's packets still came down, and counted as an answer, so now only answers to checks count. And ICE was restarted every 2 s, each time before the pairs with TURN had their turn, so with TURN it now waits 6 s. It took 2.7 to 4.0 s in four trials. A fifth, with the machine twice as busy, took 5.4 s and so failed the long test's limit of 5 s. That stands: the direct pairs are still checked first.

## Phones

Kotlin and Swift adapters would have repeated the failover's logic twice, so the package itself runs there. Reading `react-native-webrtc` showed what it lacks:

| lacking | in its place |
|---|---|
| `currentLocalDescription` and its three kin | Negotiation notes the descriptions after each answer |
| `getConfiguration`; a `close` that changes the state at once | A default; a flag of the call's own |
| `EventTarget`, `CustomEvent`, `sessionStorage`, `online` | A small emitter; memory; `networkChanged()` |
| `import.meta` | It is in one file, which `package.json` replaces for Metro. Metro 0.84 bundles the package so, and Hermes compiles the bundle. It was not run |
| WebCrypto | Only messages need it. Writing AES-GCM in JavaScript was not considered |

These gaps are from a very busy machine with no added delay, in libwebrtc under Node. In the pairs of kinds that have no TURN user, an edge's death cost 40 to 112 ms.

| Wi-Fi goes, and cellular is up | gap in ms |
|---|---|
| all along | 115 to 284, in over 40 trials |
| since later, and the app has called `networkChanged()` | 160 to 276, in 3 |
| since later, and it has not | 936 to 1,120, in 17. In one more it was 3,030, over the test's limit of 3,000, while other browsers shared its four cores. That was not traced |
| only then | 1,111 to 2,027, in 5 |

**What failed.** After a restart, libwebrtc paired its new sockets with all the old candidates, and took 0.7 s to check the edge from the new interface. We guessed that those pairs were in the way, and put one new candidate in the description so that it drops them. It did, and the gap was 1,042 to 1,126 ms, against 963 to 1,099. So that was taken out again. It seems to check slowly while it takes its old pair for good.

**Three false results.** The first fade cut only the downlink, since the router still forwarded. One fade in five took 2 to 4 s, and we suspected the edge's estimates of age. Its counters showed that nothing had come from the far side: the test's server had chosen the address of the phone's gateway, and lost it in the fade. Those trials are left out above. And `networkChanged()` seemed to help in only one trial of four: on Linux, libwebrtc looks for new interfaces every 2 s, and the test had spoken sooner.

**Tests.** `clients/js/test/pairs.mjs` on real stacks, and `reach.test.mjs` in virtual time.
