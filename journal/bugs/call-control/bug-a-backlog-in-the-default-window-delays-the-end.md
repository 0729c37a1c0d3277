# With the default window, a backlog delays a call's end by over 40 s

Status: open

**How it shows.** Found by a tester, who ran the outside check's stories as they were before `f1937e22`. Sixteen calls each get two bursts of 300 messages, and hang up.
Of 32 parties, 12 took over 40 s to end on four shared cores, and all did on two. With `--window 256` none did on two. `parties` and `slow_readers` miss the same limit.
In `parties`, two calls had not ended when the checker stopped waiting. No message was reported lost.

**Cause.** [The default window](../../decisions/call-control/a-window-of-messages.md) carries one message in a round trip, and a party ends only after its last message. The control points to that, but the runs were not traced.

**Tried.** Nothing. A wider default would let more messages come again after a loss of state.

**Test.** `tests/outside/findings/endings/plain_readers.py backlog`.
