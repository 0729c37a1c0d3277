# Peers in the fleet only

**The problem.** An app that changes only its ICE servers keeps ICE's default policy. A tester made 38 such calls, and none used the overlay.
ICE ranks a pair with one relayed end above a pair with two. So a caller behind a symmetric NAT sent straight to the other's relayed address, which is plain TURN: no admission, repair or failover.
The manual's advice was the policy `relay`. That changes the app, and pays for a relay on the calls that had a direct path.

| option | what it gives | |
|---|---|---|
| the policy `relay` | every call on the overlay | Direct calls are relayed too. It stays, for apps that want that |
| `deny_peers = ["0.0.0.0/0", "::/0"]` | the right pairs, with the program unchanged | It is for the whole server, and overrides `allow_peers`, so it can't spare an SFU |
| **a term in the user name** | the same, for each credential | Chosen. The signature covers it |

Such a name gets 403 for any peer but the fleet and `allow_peers`. Pairs with one relayed end then fail at once, and STUN is untouched.

The tester's trial had three sites, with London 38 ms from New York and last miles of 10 ms. In Chromium, Firefox and pion, alone and mixed, every call that could go direct did, and every other had two relayed ends.
When the link between the two sites was cut for 3 s, the gap was 0.19 s, and 2.95 s through coturn. The price is a second server on each relayed call.

## The default

It is off, at the server and at `/v1/turn`. Only the backend knows whether the peer has TURN from this fleet. If it is wrongly off, the user has plain TURN. If it is wrongly on, a user who needs TURN has no call.
And a name that was made for coturn must keep coturn's meaning. The manual's first example has it on.

With it, `/v1/turn` answers with the policy `all`, since the term now does what `relay` was there for. Without it the answer is unchanged.

A relay from before this term answers such a name with 401. Hiding the term where an older relay would overlook it, as in a leading zero of the expiry, was considered and left: that relay would grant what the backend had ruled out.
