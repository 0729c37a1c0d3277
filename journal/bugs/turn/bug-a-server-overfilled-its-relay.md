# A TURN server overfills its relay, since the edge believes that its clients can move

Status: partly mended.

**Found by** a tester of the sweeps' failing worlds, in 0.3.0. [The report](../../experiments/why-the-sweeps-fail.md) has the method.

`edge/balance.rs` admits a call that does not fit if it `can_move()`. It then tells it to move, and counts it as gone. A TURN client never moves. ICE also takes a young call to its other server, which inherits it with no check of room.
So one relay is overfilled **with no fault,** its interface queues, and packets come late. In the small world TURN fails 11 runs of 12, and breaks promise 2 in 8. WebRTC and the library fail none.

The patch never asks a TURN leg to move, and counts it from when it asks. A server without room passes no newcomer's checks, so ICE keeps to the other server. With only the edge's part, 4 of 12 still fail.
It adds 100 lines, and takes a lock in each turn of a lane, which should be made rarer. Relays here hold 2 to 6 video calls. With thousands the hash evens out, so I expect it mainly where a backend lists the same two servers for everyone. I did not test that.

**Fix.** As in that patch (`turn/src/room.rs`), with four changes:

- Each lane says what it has left every 10 ms, and a check costs no walk over all that is held.
- While a sibling has failed, all checks pass. Otherwise a rush of newcomers could keep out the restarts of calls that were admitted there.
- A leg that ends while it waits is no longer counted. By reading, in the patch it stayed in the edge's load for good.
- The ledger of a site with one relay still decides alone.

**What failed.** Throttling the video of a TURN call that came to a full edge broke the small world in 6 runs of 6. A call that changes pair at one relay counts twice there for a second, and was taken for such a one.

The first form also [refused calls for one lane's share](bug-a-lanes-share-refused-turn-calls.md), and [kept out restarts](bug-a-restart-at-a-full-sibling-never-connected.md).

**Cost.** A call whose two servers are both full is refused, though a third relay has room.

**Left.** A relay of several lanes only steers ICE. It can still be overfilled by clients without ICE, or with no other server.

**Tests.** `no_server_overfills_its_relay` in the simulator. Among [the findings' cases](../../../tests/outside/findings/README.md): `worlds/small_world.py turn-fills-one-relay`.
