# A receiver whose record was lost went on taking messages

Status: mended

**How it showed.** In the random histories with expired tokens (seed 421), two messages came to both of two running incarnations of one receiver. [Only one may](bug-one-message-comes-again.md).
The seed began to fail when [one file got records](../../decisions/call-control/one-protocol-for-every-mailbox.md) and another change moved the callers' timing.

The first incarnation was offline while the file lost its records. The second then found none, took a stream with a lower turn, and began on the stored messages.
The first came back, and read the second's record. It was handed message 2 at once, lost a race for the record, won the next, and was handed message 4. The second had had both.

**Cause.** An incarnation delivered whenever it knew of no later stream, and its first message waited for no write. But [turns begin again](bug-what-a-loss-of-disks-leaves-in-doubt.md) after a loss, so the rival's stream looked earlier.
It may well be: a file that goes back shows a dead predecessor's record. So the incarnation is right to write the record again. It was wrong to take a message before that write had stopped the rival.

**Fix.** There are two rules. The new story tries 200 timings.

| rule | timings with more than one repeat |
|---|---|
| as it was | 8 |
| An incarnation that has had the record, and finds it gone or another's, takes no message until it has written it again (`has_lost_record`) | 3 |
| And an answer with an earlier version of the record, which is either late or shows a loss, is no longer taken as the check that messages wait for. The next answer is | 0 |

To have the first incarnation end instead was not built. After each restore of an old file it would end the only one that runs.

**Cost.** After a mailbox has lost a party's record, messages to that party wait for one write, and so for a mailbox that is down or full. A late answer from one file can cost a fetch more. A sound cell pays nothing.

**Not covered.** An incarnation that has not read its record since the loss can't know of it, and still takes a message that comes directly.

**Test.** `a_receiver_whose_record_was_lost_takes_no_message_until_it_has_written_that_again` in `crates/core/caller/tests/stories/receivers.rs`. No judge or seed was changed.
