# A longer deadline for slow last miles

**The problem.** A last mile counts as its whole RTT in a packet's age, since nothing shows which way is the slower. So two parties with RTTs of 200 ms were refused, though their true delay was 200 ms. So was any call by geostationary satellite.
The reason was `unreachable`, as in an outage. coturn carries such calls.

**The choice.** A token may ask for a deadline of up to 1,500 ms (`wire/src/deadline.rs`). The extra time is for the last miles, and the overlay keeps its 400 ms.

## How transit relays learn of it

They hold no state for a call, and drop a packet that is 500 ms old.

| option | bytes | through a relay of `61ee3f41` | why not |
|---|---|---|---|
| A flag and a byte in the header | 1, on those calls | every packet is malformed | a call is admitted and then silent, and no edge can know which relays are old |
| Raise the limit for everyone | 0 | dropped as late | every call's repair and queues go by the deadline |
| **Move the time from the age's estimate into its error** | 0 | carried | |

A packet's send time already has two parts. Transit goes by the estimate, and the receiver by the estimate less the error.
The ingress edge adds the same amount to both: what the packet has used of the extra time. So transit sees a young packet, and the receiver's bound is exactly what it was.
The planner does the same: the last miles count for that much less (`Trip::within`), and no limit of its own changed. With the default the amount is zero, and the bytes are the same.

**What that costs,** only for calls that ask:

- A relay's meter told a gap from a pause by the estimate. A stall on the uplink would now look like a pause, so those meters go by the bound.
- A WebRTC party's standby takes a packet only if its error is small. So it takes few or none of these.
- A link between two sites can't be a satellite's.

## Other choices

- **Two tokens that differ.** Each party gets nothing after its own deadline, and admission goes by the shorter. An edge of `61ee3f41` states none, so it counts as 400 ms and the call is refused, not silent.
- **The refusal** is written as `unreachable` with a new field. A new variant would have made a released app drop the message, and wait.
- **A ufrag** has versions 3 and 4, and a TURN name has `EXPIRY+MS`. Both are signed. A released relay answers neither, so the party uses another.
- **1,500 ms** is the most, since a trunk caps an age at 2 s.
- **A usable call** may be slower by the same amount, in records and for the judge. Otherwise every such call would be blamed on its last mile.

## Figures

Simulated, ten calls of 30 s from London to New York. A satellite is 300 ms each way, with 4 ms of jitter. No packet came late or twice.

| last miles | deadline | library | WebRTC |
|---|---|---|---|
| one satellite | 400 | refused | refused |
| one satellite | 800 | all usable, no loss; set up in 1.3 s | all usable, no loss; 2.6 s |
| two satellites | 1,500 | all usable, no loss | all usable, 0.6% lost |
| RTTs of 200 and 200 ms | 500 | all usable | refused: it also has a margin of 70 ms for stalls |
| one satellite, and that party's edge dies | 800 | a gap of 1.24 to 1.26 s | 1.06 to 1.24 s |

**What is left.** That gap breaks the promise of one second, and the judge says so. A caller needs one RTT to miss its edge, and another to hear that its standby works.
A refusal as `slow` takes 6 s, in which the last mile is measured again.

**Tests.** `relay/tests/stories/deadlines.rs`, `a_user_name_can_ask_for_the_deadline_that_a_satellite_needs`, the simulator's `last_miles`, and Chromium in `clients/js/test/satellite.test.mjs`.
