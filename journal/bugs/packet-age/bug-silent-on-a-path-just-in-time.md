# A path that is only just in time carries nothing

Status: no fix is possible that keeps the second promise.

**How it shows.** A failure leaves only a path that takes a little under 400 ms. Its packets come in time, and are dropped. The first promise asks that they be heard.

| receiver | is silent from |
|---|---|
| the library | 399 ms, or 396 as the app gets it, less the one-way delay of both last miles |
| TURN | 396 ms, less the same |
| stock WebRTC | 370 ms, less the same; and up to 40 ms sooner if the hosts have been seen to stall |

**Why.** Take two worlds with the same round trips. In one, each last mile is equally slow both ways, and packets take 390 ms. In the other, the sender's uplink and the receiver's downlink have all the delay,
and packets take 410. Nothing that any machine can measure differs, so either both deliver or neither does. A late packet is a wrong answer, so neither does. The same holds for a stall of a stock client's host.

Until [last miles counted in full](bug-late-on-an-uneven-last-mile.md), the library was heard up to 399 ms, and eight pinned worlds with paths of 364 to 395 ms recovered. They now run twice:
as they are, where they are expected to fail, and with half their last miles, which leaves the receivers as little to spare as before.

**What is done instead.** [No call is admitted onto such a path](../admission/bug-admitted-into-silence.md), a call leaves it for any quicker one, and the library tells its app.

**Tests.** `known_issue_a_path_that_is_in_time_by_less_than_its_last_miles_carries_nothing`; `known_issue_a_path_that_is_within_the_last_edges_margin_carries_nothing`.
The slow calls of `late-in-the-senders-stall` are now refused, so that world no longer shows a sender's stall. `a_packet_that_follows_a_silence_expires_sooner` (relay stories) does.
