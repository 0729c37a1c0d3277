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

The servers are the call's first two edges, so they add no hop between sites. Their names are `fleet_only`, have the token's video, and expire with it. A longer life would outlast a denial of the call, which TURN does not see.
The URL for TLS is made from the relay's `wss:` URL, since that name has the certificate. The shared port needed no change: TURN, WebSockets and ICE on one port 443 worked at the first try, as did TURN to a lane.

## Phones

Kotlin and Swift adapters would have repeated the failover's logic twice, so the package itself runs there. Reading `react-native-webrtc` showed what it lacks:

| lacking | in its place |
|---|---|
| `currentLocalDescription` and its three kin | Negotiation notes the descriptions after each answer |
| `getConfiguration`; a `close` that changes the state at once | A default; a flag of the call's own |
| `EventTarget`, `CustomEvent`, `sessionStorage`, `online` | A small emitter; memory; `networkChanged()` |
| `import.meta` | It is in one file, which `package.json` replaces for Metro. That was not run |
| WebCrypto | Only messages need it. Writing AES-GCM in JavaScript was not considered |

With cellular up all along, a fade of Wi-Fi cost 160 to 280 ms in 20 trials, on a very busy machine.

**What failed.** After a restart, libwebrtc paired its new sockets with all the old candidates, and took 0.7 s to check the edge from the new interface. We guessed that those pairs were in the way, and put one new candidate in the description so that it drops them. It did, and the gap was 1,042 to 1,126 ms, against 963 to 1,099. So that was taken out again. It seems to check slowly while it takes its old pair for good.

**Two false results.** The first fade cut only the downlink, since the router still forwarded. That gave 382 ms once and 2,250 once, and was not traced further. Then `networkChanged()` seemed to help in only one trial of four: on Linux, libwebrtc looks for new interfaces every 2 s, and the test had spoken sooner.

**Tests.** `clients/js/test/pairs.mjs` on real stacks, and `reach.test.mjs` in virtual time.
