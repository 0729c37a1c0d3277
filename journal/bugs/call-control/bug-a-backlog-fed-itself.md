# A receiver with a backlog never caught up

Status: mended

**How it showed.** In the outside story `late_or_twice`, with a cell on three continents, parties sent two messages a second and were handed one every 1.4 s, long after the last fault.
In a story, 120 of 250 had come after two minutes. Pages did the same. And if the store went down meanwhile, a hang-up waited behind the backlog.

**Cause.** [Each stored message takes a write](bug-two-receivers-were-handed-the-same-messages.md) before the next is handed over. That made the receipts for new messages overdue, so those were stored too.

**Fix.** A sender stores nothing new while the receiver says that it waits for its record, and gets one message further every 5 s. New messages then go directly. A party whose messages wait for its record heeds the other's word that it has hung up.

**Cost.** Messages that are sent during a backlog are acknowledged only when they are delivered, or when the receiver goes away or is stuck. A page's notes have one more field.

A page, or a sender with a state file, [now needs a write for each message of a backlog](bug-repeats-around-a-hang-up.md), so its receiver catches up only if it says less than that.
That let a page's backlog feed itself again: while it wrote a receipt the next grew overdue, so it stored more. With writes of 1 s its receiver stayed behind at one message in 1.44 s. That wait no longer counts towards being overdue.

**Tests.** `a_receiver_catches_up_…` in `crates/core/caller/tests/stories/receivers.rs`, `a_hang_up_gets_through_while_stored_messages_wait_…` in `promise.rs`, and "a page catches up…" in `clients/js/test/control.test.mjs`.
