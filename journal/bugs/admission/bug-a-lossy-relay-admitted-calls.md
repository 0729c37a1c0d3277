# A relay that was losing packets admitted calls

Status: partly mended

**How it showed.** In `admitted-at-a-lossy-relay`, a site's only relay loses 20% of its packets. On 13 seeds of 200 a new call lost video in its first second.

**Cause.** Parity and retransmissions filled the relay. It refused calls only once it had measured that, most of a second after it knew of the loss.

**Fix.** A relay that knows that it is losing packets is full at half of its bandwidth (`relay/edge/balance.rs`). That holds for increases too, and for calls that are already waiting. Then 5 seeds of 200 failed.

An edge that was full as a party joined used to refuse that call however much later the other party came. This rule would have made that commoner, so the edge now looks again while the party is alone.
It does not for a caller that is away from home. At first it did, and so admitted calls whose link was full, which `replayed-to-a-far-refuge` showed. So a loss counts against such a caller only once the other party is there.

**What it cost.** That world refuses 13% more calls. A busy relay also refuses calls if two of its links are lossy at once, and a lossy one does though its sibling has room. That lasts as long as the loss does.

**What is left.** Those five calls were admitted 0.2 to 0.6 s after the loss began. A relay needs about that long to find two of its trunks lossy.

**Tests.** `a_relay_that_is_losing_packets_keeps_bandwidth_for_repair_…` in `sim/tests/degraded`, and `a_party_that_joined_a_full_relay_is_admitted_…` and `a_loss_that_is_over_…` in the relay's stories.
`known_issue_a_relay_admits_calls_before_it_knows_that_it_is_losing_packets` is expected to fail.
