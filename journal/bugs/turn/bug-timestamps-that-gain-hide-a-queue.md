# Through TURN, timestamps that run ahead hide a queue that the client's answers show

Status: no fix is possible for what is left

**Found by** a tester, on real processes.

**How it showed.** A client answered checks as pion does, and its uplink got a queue of 0.7 s. Its timestamps stepped ahead by 1 s, or ran fast by as much as the queue grew. All that it sent was delivered late, as in 0.2.0. It was also sent nothing, which was new since then. A step within a backlog did the same by ICE.

**Cause.** Whatever timestamps gained was taken off the wait. The part of the RTT that they did not show was then put on the downlink.

**Fix** (`rtp/src/age/{stream,gain}.rs`).

| timestamps | now |
|---|---|
| leap so far that the packet would have come before it was sent | the wait stays as it was |
| leap less far, among packets that flow | the wait stays until an answer ends it |
| gain over 0.5% for about 2 s with no queue | that pace is taken off, until an answer meets less queue than it would hide |
| have shown a wait of 150 ms that an answer confirmed | the RTT counts on the uplink again, until an answer meets no queue |

At first the gain was measured only at a codec's usual rate. A clock that was 8% fast has none, and still hid its queue.

A gap before a leap also counted as a wait at first. A tester found that this clipped a gateway at each change of source, and silenced one without ICE. Now it counts only if it lasted a second, with no answer in it.

**What is left.** In each case an ordinary client sends the same packets at the same times, and to drop for both would silence that one.

- A clock that begins to gain just as a queue begins to grow as fast, or gains under 0.5%, in a client that ignores challenges. That looks like [a queue on its downlink](bug-a-full-downlink-stopped-an-uplink.md).
- A step that is the first packet in a stall of under a second.
- Without ICE, a step that is shorter than the queue, or is first in a stall, and a fast clock. Those look like a pause in speech, or a queue that drains.

**Tests.** `timestamps_that_step_ahead_hide_neither_a_queue_nor_a_backlog` and the five after it (TURN stories), and `timestamps_that_step_ahead_hide_no_backlog` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `turn/turn_cases.py step` and `fast`.

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
