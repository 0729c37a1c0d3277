# A paused or starved relay sent stock clients late packets

Status: mended

**How it showed.** Relays that were stopped or starved of processor time gave WebRTC and TURN parties packets of up to 3 s old.
Eight relays starved for 3 s delivered 500 to 800 late packets. A TURN client on TCP got everything that had waited through a pause.

**Cause.** Two holes, at the two ends of a relay.

- Input was dated by guesswork: over UDP from missed deadlines, over ICE's TCP by discarding what could be read at once, and over TURN's TCP not at all.
- A packet's age was checked when it was handled, and the packet was sent at the end of the turn, however much later that was.

**Fix.**

| where | now |
|---|---|
| UDP input | has the kernel's timestamp (`daemon/src/udp/arrival.rs`). The simulator gives the true arrival |
| TCP input | is dated by when its connection was last seen empty. After a backlog, what follows keeps the old date until the client sends less than a segment, since a full window holds data back at the client (`daemon/src/tcp/arrival.rs`) |
| UDP output | carries its expiry to the socket. A timer spoils the message's header at that time, so a thread that is paused after its last look at the clock sends nothing (`daemon/src/udp/expiry.rs`) |
| TCP output | carries its expiry through both send queues, to the socket, where the same timer guards the write (`daemon/src/tcp/socket.rs`). A plain frame that waits for a full socket expires too |

**What it cost.** Media for stock clients takes one system call for each run of datagrams to a party, and no longer one for a whole batch.
The kernel stamps all UDP input. Ages over TCP are up to 10 ms too high, and a thread that has connections wakes every 4 ms.
TLS has numbered a frame before it is written, so there a frame that expires in those microseconds closes the connection, and the TURN allocation with it. To keep that rare, a packet for a TLS client needs 25 ms to spare.

**What is left** is a packet that is [held up after the last edge](bug-held-up-after-the-last-edge.md): inside the kernel, by a pause of a whole virtual machine after the system call has begun,
or behind a full TCP window, where one TLS frame, or the end of a plain one, also waits.

**Tests.** `a_packet_is_dated_by_its_arrival_and_goes_to_the_socket_with_its_expiry` (relay stories);
`what_waited_in_a_connection_to_a_paused_server_is_dropped_as_late` (a real relay); and those in the four files above, `udp/tests.rs` and `wire/src/framing.rs`.
