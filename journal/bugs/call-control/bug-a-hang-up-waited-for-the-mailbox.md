# A hang-up waited for a mailbox that was down

Status: mended

**How it showed.** In stories, the store was down, and one party of a call had been paused for 2 s. Neither party then learned of the other's hang-up. The same happened to web pages that were loaded while the store was down.

**Cause.** A goodbye follows the messages, and those were waiting for the mailbox. The library heeded a note's word of a hang-up only from a party that was joining, and a page's note had no such word.

**Fix.** The library ends the call on that word, or on the goodbye itself, whenever messages are held up. A page's note carries its goodbye once that has waited for 400 ms. Messages are settled afterwards, as before.

**Cost.** A field in a page's notes. A hang-up can end the call before a lost message has been sent again, so that the app gets that message but can't answer it.

**Test.** `a_hang_up_gets_through_after_a_pause_…` in `crates/core/caller/tests/stories/promise.rs`, and "a hang-up gets through while…" in `clients/js/test/control.test.mjs`.
