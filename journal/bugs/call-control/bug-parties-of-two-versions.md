# Messages between two versions of the library are acknowledged and lost

Status: no fix is possible for what is left

Programs from before `61ee3f41` [no longer run beside this one](../../decisions/call-control/one-protocol-for-every-mailbox.md). What is left is about their stored mail, whose tests are in `stories/former.rs`.

**How it shows.** One party has the library of `84367a9`, and the other has that of `2cbbbe1`. The fleet is sound and has a cell. Three messages are acknowledged, and none is delivered.
The receiver says that the first is damaged. The older receiver then ends unsettled, but the newer one ended `settled`.
The same happens to mail that was left before an upgrade, if its receiver's app is upgraded before it comes.

**Cause.** The format of stored fragments changed when each incarnation was given its own stream. The mailbox can't read them, so it stores and acknowledges either kind. Nothing tells a sender which version its receiver has.

**Fix.** Call the library of `84367a9` the *former* one.

- The mailbox acknowledges nothing that the former library sends. An edge knows its puts by their low numbers, and has them only carried. That sender could not tell that a later receiver has hung up.
- This library reads what the former one stored. It then ends unsettled, since there may be more.
- A sender takes no acknowledgement from the mailbox while the other party's last note can't be read.
- Nor does it under a token without `since`, as before. So [the backend says by that claim](../../../docs/operate/runbook.md#changing-the-fleet) that both parties have this library.

On an upgraded fleet:

| sender | receiver | token without `since` | token with it |
|---|---|---|---|
| former | former | delivered; only receipts acknowledge | the same |
| former | this | not acknowledged; delivered from the mailbox | the same |
| this | former | neither acknowledged nor delivered | the same if the receiver has been heard; **otherwise acknowledged** |
| this | this | delivered; only receipts acknowledge | acknowledged and delivered |

[Longer names for streams](bug-two-incarnations-with-one-tag.md) would have done the same harm to the library of `2cbbbe1`. So records and stored fragments keep a form that it can read, and the new bits follow that.
With real processes, it and this library acknowledged and delivered three messages of three each way, whether the receiver was there or came later.

**Cost.** A former sender whose other party is away has no acknowledgement, and sends its puts again every 1.5 s until that comes or it leaves. It stores at most 32 fragments meanwhile. Before, that was so only under a token without `since`.
There is no new request, write or format.

**A second fix,** for mail that was acknowledged before the fleet's upgrade. It was still lost or repeated in three ways.

- *It was passed over if its sender had been upgraded too.* That sender found no record, and so said that nothing came before its stream.
  Now the store takes a first record over such mail only if it [names that mail](../../../docs/operate/mailbox.md#the-rules). The sender then takes a later turn, so the receiver reads the mailbox first.
  The record's version shows this for good, so a receiver that restarts beyond that mail no longer ends `settled`.
- *It was not found after a restart of its sender.* Each of the former library's streams is now read in turn (`former.rs`), and so are a resumed sender's fragments where they are sure to begin a message.
  Mail of that kind that has expired is reported, and no longer holds up later streams. A party now also fetches while the other's notes can't be read.
- *A receiver that was upgraded got it again, and nothing beyond a message that had gone directly.* Its state file was refused. Now that is read, and the party goes on where it stopped.

**Its cost.** An upgraded sender's first record takes one more round trip. Its cell's proxies need this version. Under a name that has such mail, or a page's, a party and proxies of which only one has this fix write no first record, so that party waits until the other is upgraded. A call that has such mail never ends `settled`, now also with one file.
Nothing can show that a former state file is the latest. So its party sends no message, and gets `StaleState` once the record has its place. It can then join without the file. The former library can't use that file again.
If all of a former stream has expired, later messages can wait for ten fetches, and `Expired` may name a message that was never sent. Other calls pay nothing.

**What is left.** In each case two histories leave the same bytes everywhere, and need different answers. The receiver never ends `settled`.

- **A receiver that is upgraded without its state** is handed the stored mail again, as the former library was after any loss of state. That kept no record, so nothing tells mail that it had from mail that came after it had gone. To withhold it would lose the latter. Each such message now has `may_be_repeat`, with its `stream` and `seq` (`but_each_of_those_messages_is_marked_…`).
- **It also stops at a gap,** until the sender's next stream. The missing fragment may have gone directly, or have been lost on its way to the store. And what follows may be the tail of a message.
- **A former sender that resumed after a message of several fragments** is not read on. Its next fragment may be a whole message, or the tail of one that it wrote with old state.
- **A backend may put `since` in the tokens of a party that has the former library.** What is sent before that party is heard is then acknowledged, and it can't read it. It says so.
  The mail waits, and is delivered if the party joins with this library while its token is good. A sender can't know what a party will come with, and refusing that party would deliver nothing either.

**An attempt that failed,** for the last of these. A stored fragment was given the former library's order of fields, with the rest of its writer's mark as the name of its stream.
With real processes, `mixed_libraries` then held against `84367a9`: that library read three messages of three, whether it was there or came later.
But against the library of `8b2e0c2` it now failed in just the same way: three were acknowledged, and none was delivered. So the bug had moved to the versions in between, for which the runbook allows `since`.
It was left out. Storing each fragment in both forms was not built: it would double the writes of every call that rings.

The former library's mail can also be passed over, as any other can, if its sender wrongly says `is_first_join`, or if the receiver goes on without a mailbox of one file that never answers it.

**Tests.** `crates/core/caller/tests/stories/former.rs`.
`a_receiver_that_can_not_read_an_earlier_versions_mail_does_not_end_settled` in the caller's `stores.rs`, `the_first_record_after_the_former_librarys_mail_must_know_of_it` in the mailbox's `rules.rs`, and `a_state_file_of_the_librarys_former_version_is_read` in the SDK.
The stories `upgraded_parties` and `mixed_libraries` of [the check from outside](../../../tests/outside/README.md) need the earlier program, so they are not part of `scripts/test`. The first holds, and lost 12 of 24 acknowledged messages before the second fix. The second's tokens have `since`, so it still fails where a former receiver comes later.
What is left is tested in `former.rs`: `former_mail_is_collected_up_to_a_fragment_that_may_be_a_tail_and_ends_unsettled`, `a_receiver_that_is_upgraded_without_its_state_is_handed_all_the_former_mail_and_ends_unsettled` and `former_mail_is_collected_up_to_a_gap_and_ends_unsettled`.

**Closed** as a true limit: [old programs](../../decisions/testing/twelve-limits.md#old-programs).
