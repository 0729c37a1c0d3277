# The messages before a hang-up were given up after a short silence

Status: mended

**Found by** a tester, as a lead: on an overloaded machine, and behind jitter, some of a party's last messages did not come, and both parties ended settled.

**How it showed.** In stories, a party sent seven messages and hung up, and either party was then cut off for 3 to 20 s. The receiver ended without some of them in 43 calls of 150.
A page that stood still lost them in 10 calls of 200. None had been acknowledged, but a page's `ended` did not say that any were left.

**Cause.** A hang-up is announced ahead of the messages that it waits for. The receiver answered it at once with its own goodbye, after which the mailbox acknowledges nothing, and either party
left as soon as the other was silent for 2.5 s. A page put its answer off, but only for 5 s of silence.

**Fix.** The receiver stops its media at once, and says goodbye only when it has those messages. It gives up after half of its `linger` without progress (30 s), and a page after 20 s of silence.
Until then the sender can store them, and have them acknowledged. A page's `ended` now has `unacknowledged`, as the library's summary does.

So the sender need not hurry, and has [its window](../congestion/bug-a-long-message-stops-audio.md) again after a hang-up, with a target of 120 ms. With none, or with 500 ms, long messages jammed a thin uplink.

**What the first fix broke.** A tester's sender was killed among its last words, joined again without state, and talked on. Its receiver waited, without media, for as long as messages came.
Now a note of a later stream that is not leaving ends the wait, and both parties end (`endings/zombie.py`).

**Cost.** If a sender dies between its hang-up and its last message, the other party ends up to 30 s later than it did. It is `settled`, since that speaks only of acknowledged messages, and it has no `peer_hung_up` event.

**Tests.** `last_words.rs` (the caller's stories), "they are if either page stands still…" in `clients/js/test/ending.test.mjs`, and "a page that ends is told how many…" in `joining.test.mjs`.
