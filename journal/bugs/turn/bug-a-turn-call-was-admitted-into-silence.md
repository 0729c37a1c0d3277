# A TURN call over long last miles was admitted, and not heard

Status: mended

**How it showed.** A TURN client whose last mile took 500 ms got its channel, and every packet was dropped as late. So did two clients with 190 ms each.

**Cause.** Admission counted at most 100 ms of a last mile, since its one sample may include a retransmission. And a call whose path was late was refused only after 6 s, while its client was told of success after 1.5.

**Fix.** Admission counts the nonce's whole round trip. If that is over 200 ms, the allocation joins no call until its client has answered a second nonce: each request for a permission or a channel with the first one gets error 438 (`turn/src/requests.rs`).
A TURN call that has only a late path is refused at once (`relay/src/edge/admission.rs`), and so its client gets error 508.

**What it cost.** A client whose samples were too slow by chance can be refused where it would have been heard, until it allocates again. That takes one sample of 100 to 200 ms on a long path, or two slower ones.
The other party's request can wait 1.5 s for the second sample. It is then answered with success, and only the slow party may learn of the refusal.

**Tests** (TURN stories). `a_call_over_long_last_miles_is_heard_or_else_refused` and `a_long_last_mile_counts_in_full_for_a_client_without_ice`.
