# What the check from outside still breaks, beyond the other known issues

Status: open.

Each was seen on real processes, by a story of [the check](../tests/outside/README.md#the-verdicts), which keeps its claim and fails. No fix was tried.
The stories are not part of `scripts/test`, and **none of these has a test there that is expected to fail**.

| promise | how it showed | cause | story |
|---|---|---|---|
| P61: a healthy call costs the store no write | Each party writes its record as it joins and as it leaves. Its messages still cost none. Every run | It is the price of [acknowledging nothing after a hang-up](bug-acknowledged-after-a-hang-up.md), which was the worse bug | `details` |
| P47: audio goes before video | The only link of eight video calls fell to 5 Mbit/s, behind a queue of 2 s. From 3 s into the fault each call got 96% of its audio, and not 99%. One run of two at `13d065a`; it held in three runs before [the bound on what is in flight](bug-deep-queue.md) | not traced | `real_queues` |
| P1, P103: a call is heard when nothing has failed | A video call of a second's age was cut to the minimum rate and moved, and its video did not flow for 1.5 s. Once, at `13d065a`, while 48 parties were starting on the same four cores | not traced; probably a late host was taken for a dead link | `one_at_a_time` |
| P49: only the excess leaves a congested link | Where 32 calls of 40 fit, 27 stayed, at `9ddcb85` and at `84367a9`. The story asks for 28, and passed in three runs between | not traced | `way_round` |
| P1, P32, P101, P103: media within 1 s | Gaps of 1.0 to 2.4 s, and small losses, with no relay at fault, at `377f02b` and `9ddcb85`. The checker itself stalled during each, and its cores were overloaded | probably the machine, but no quiet run has shown that | `one_at_a_time`, `stores`, `another_history`, `damaged_disks`, `edge_gone`, `turn_backlog` |

At `99de439`, `address_reused` also broke P103: the newcomer at a reused address lost 10 packets of 281, in its first 0.4 s. That is [mended](bug-reused-address.md).
