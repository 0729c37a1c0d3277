# A TURN server overfills its relay, since the edge believes that its clients can move

Status: open.

**Found by** a tester of the sweeps' failing worlds, in 0.3.0. [The report](../../experiments/why-the-sweeps-fail.md) has the method.

`edge/balance.rs` admits a call that does not fit if it `can_move()`. It then tells it to move, and counts it as gone. A TURN client never moves. ICE also takes a young call to its other server, which inherits it with no check of room.
So one relay is overfilled **with no fault,** its interface queues, and packets come late. In the small world TURN fails 11 runs of 12, and breaks promise 2 in 8. WebRTC and the library fail none.

The patch never asks a TURN leg to move, and counts it from when it asks. A server without room passes no newcomer's checks, so ICE keeps to the other server. With only the edge's part, 4 of 12 still fail.
It adds 100 lines, and takes a lock in each turn of a lane, which should be made rarer. Relays here hold 2 to 6 video calls. With thousands the hash evens out, so I expect it mainly where a backend lists the same two servers for everyone. I did not test that.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `worlds/small_world.py turn-fills-one-relay`.
