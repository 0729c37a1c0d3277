# Two incarnations with one tag wrote the same stream

Status: mended

**How it showed.** In history 355667, without a mailbox, a party lost its state and joined again. Its first message was acknowledged, and never delivered.

**Cause.** A stream was named by its turn and a *tag*, which is 16 random bits of its writer's mark. The new incarnation drew the same tag as the earlier one, as one in 65,536 does.
It took the earlier stream for its own, or asked for the same one before it had heard of it. So it wrote into slots that had been read already, and took their receipts for its own.
A message could also be put together from pieces of two. The tag told whose state is whose too, so an equal one could hide that a state was old or lost.

**Fix.** A slot holds its writer's whole mark, in notes, records and state files, and so does the name of a lineage. Two incarnations with one tag are then like any other two.
The mailbox's numbers have no room for that, and are as they were. So:

- The other half of the mark is sealed with each stored fragment. The receiver goes by that, and never by the number alone.
- An incarnation that finds its own stream's numbers in another's record, or filled by another's fragments, takes a later stream. A first version of the fix lacked the second case, and one history of 100,000 seeds then stalled.
- A fence or a check names its stream by the whole mark.

**Cost.** A note has about 10 more bytes, a record up to 12 and a stored fragment up to 3. The largest record grows, so proxies need this version. No message waits longer.
A note that would not fit a packet leaves two hints to the next. That takes a whole fragment, and millions of messages or a thousand restarts before it.
This version reads the state files, records and fragments of the one before, whose streams are still known only by their tags. That one refuses this one's state files and notes, but reads its mail. So messages between the two need the mailbox.

**What it rests on.** A mark is 32 random bits, which also identify messages to the app. Two incarnations that draw the same whole mark, one pair in 4,294,967,296, are not told apart.

**Pages** never had this. A load's name is its time and 32 random bits, and is always compared whole.

**Tests.** `nor_is_it_if_all_incarnations_have_the_same_tag` in `crates/core/caller/tests/stories/histories.rs` gives every incarnation one tag. Without the fix, 21 of its seeds from 0 to 4,000 break.
In `receivers.rs` beside it, two tests named `two_incarnations_with_one_tag_share_no_stream_…` fail without it, and `state_files_and_mail_that_name_streams_by_tags_are_still_read` holds the earlier formats.
