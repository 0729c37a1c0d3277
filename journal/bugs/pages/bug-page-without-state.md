# A page without state never got what was acknowledged for it

Status: mended, but for one message, for which no fix is possible

**How it showed.** A tab was closed, a message for it was acknowledged by the mailbox, and a new tab ended with `state-lost` without it. And if the
mailbox was slow for 2 s, a new tab's messages overtook those that its earlier tab had stored.

**Cause.** Only the lost state knew how far the page had come, and a new state went ahead without the mailbox.

**Fix.** Each party keeps one log in the mailbox, over all its loads. Every record says how far its writer has come in the other's log, and a new load
reads the last one before anything else. It then goes on with the call. A direct message names the record that it must wait for.

A page that lost its state just after it was handed several messages was still handed them all again. Now it takes the next only when the sender has echoed the last receipt, or its own log has it.
If the sender may have stored the message, only the log will do.

A second tab also took a message before it had taken over, while the first went on through the mailbox. It then got another again when it did. Now it is handed none until it has stored a record.

What is left is one message. For that no fix is possible, since a crash just before the hand-over and one just after leave the same traces. Each message has an `id`, by which an app can tell.

**Cost.** One more request to the mailbox, for a page whose log is not empty, and a write before its first message. One message for each round trip, and one write for each that it collects from the mailbox.

**Test.** In `clients/js/test/control.test.mjs`, "a receiver with no state…", "what a page stored before losing its state…", "a page that loses its state is handed at most one…", "a second tab is handed at most one…", and
"a page that loses its state is handed the message in hand again". In `clients/js/test/promise.test.mjs`, "a new tab gets…".

**Closed** as a true limit: [repeats](../../decisions/testing/twelve-limits.md#repeats).
