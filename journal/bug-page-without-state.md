# A page without state never got what was acknowledged for it

Status: partly mended

**How it showed.** A tab was closed, a message for it was acknowledged by the mailbox, and a new tab ended with `state-lost` without it. And if the
mailbox was slow for 2 s, a new tab's messages overtook those that its earlier tab had stored.

**Cause.** Only the lost state knew how far the page had come, and a new state went ahead without the mailbox.

**Fix.** Each party keeps one log in the mailbox, over all its loads. Every record says how far its writer has come in the other's log, and a new load
reads the last one before anything else. It then goes on with the call. A direct message names the record that it must wait for.

What is left: a page that loses its state just after it was handed messages, before its receipt or its next record has arrived, is handed them again.
For one message no fix is possible, since a crash just before the hand-over and one just after leave the same traces. More than one can repeat because
a page does not wait a round trip between messages; that was not tried. Each message now has an `id`, by which an app can tell.

**Cost.** One more request to the mailbox, for a page whose log is not empty, and one write after each batch that it collects.

**Test.** In `clients/js/test/control.test.mjs`, "a receiver with no state…", "what a page stored before losing its state…", and
`known_issue_a_page_that_loses_its_state_is_handed_messages_again`. In `clients/js/test/promise.test.mjs`, "a new tab gets…".
