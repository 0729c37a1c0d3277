# A sender with old state used its numbers again

Status: mended

**How it showed.** After a restart from an old state file, messages were acknowledged and never delivered, and the last 8 bytes of one were handed over as a whole message. There was no error, and the call ended `settled`.

**Cause.** An incarnation continued the numbering in its file, which it can't prove to be the latest. The receiver joined fragments by number alone.

**Fix.** Every incarnation writes a stream of its own, so fragments of two can never be joined. One that resumes carries its unacknowledged messages over, and the receiver knows those that it has had by their writer's mark and number.
If another incarnation has run without that state meanwhile, they would come out of order: the party gets `StaleState`, and sends none. That verdict is saved before it takes over. That does not apply to a state that never had a stream, as when a party loses its file and then crashes at once. Tying each fragment to the one before was tried first; it did nothing while the receiver was away.

**Cost.** Notes, stored fragments and state files have a new format. A party that resumes needs [the mailbox's answer](bug-a-later-stream-overtook.md) before it can send.

**Test.** The three `old_state_…` stories in `crates/core/caller/tests/stories/promise.rs`, and `histories.rs`.
