# Two incarnations with one tag wrote the same stream

Status: partly mended

**How it showed.** In history 355667, without a mailbox, a party lost its state and joined again. Its first message was acknowledged, and never delivered.

**Cause.** A stream is named by its turn and a *tag*, which is 16 random bits of its writer's mark. The new incarnation drew the same tag as the earlier one, as one in 65,536 does.
The other party named the earlier stream, and the new incarnation took that for its own. So it did not ask for a later one, and wrote into slots that had been read already.

**Fix.** A stream is an incarnation's own only if it has asked for that one or a later one. It costs nothing, and no format changes.

**What is left.** The two can still share a stream if the second asks for one before it has heard of the first's. That takes the same tag, and either a mailbox that has lost the record, or no mailbox and another party that has lost its state or never heard the first.
A message can then be acknowledged and lost, or be put together from pieces of two. The tag also tells whose state is whose, so an equal one can hide that a state is old.
With tags cut to three bits, 9 of 3,000 histories broke before the fix, and 2 after it. Both had a mailbox of one file that had lost its disk.
A longer tag would make it rarer, but a slot has no bits to spare, so that changes the formats of notes, stores and state files. It has not been tried.
Nor has taking a receipt for a rival's if it is in our stream and names a mark outside our lineage.

**Tests.** `histories_that_once_broke_it_hold` in `crates/core/caller/tests/stories/histories.rs`, and `an_incarnation_with_the_tag_of_an_earlier_one_takes_a_later_stream` in `receivers.rs` beside it.
Two named `known_issue_two_incarnations_with_one_tag_share_a_stream_…` show what is left.
