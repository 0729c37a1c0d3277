# Messages between two versions of the library are acknowledged and lost

Status: partly mended

**How it shows.** One party has the library of `84367a9`, and the other has that of `2cbbbe1`. The fleet is sound and has a cell. Three messages are acknowledged, and none is delivered.
The receiver says that the first is damaged. The older receiver then ends unsettled, but the newer one ended `settled`.
The same happens to mail that was left before an upgrade, if its receiver's app is upgraded before it comes.

**Cause.** The format of stored fragments changed when each incarnation was given its own stream. The mailbox can't read them, so it stores and acknowledges either kind. Nothing tells a sender which version its receiver has.

**Fix.** Call the library of `84367a9` the *former* one.

- The mailbox acknowledges nothing that the former library sends. An edge knows its puts by their low numbers, and has them only carried. That sender could not tell that a later receiver has hung up.
- This library reads what the former one stored, from its first fragment up to the first gap or restart. It then ends unsettled, since there may be more.
- A sender takes no acknowledgement from the mailbox while the other party's last note can't be read.
- Nor does it under a token without `since`, as before. So [the backend says by that claim](../docs/runbook.md#changing-the-fleet) that both parties have this library.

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

**What is left.**

- A backend may put `since` in the tokens of a party that has the former library. What is sent before that party is heard is then acknowledged, and it can't read it. A sender can't know what a party will come with, and refusing that party would deliver nothing either.
  The mail waits, and is delivered if the party joins with this library while its token is good.
- Relays that are not upgraded yet still acknowledge the former library's mail. This library does not find what lies beyond a gap, where messages went directly, or after a restart of the sender.
  It can also pass over that mail if the sender has been upgraded too, and is heard before the mailbox answers.
- A receiver that is upgraded during a call has lost its state, and the former library kept no record. So it is handed that mail again, as the former library was after any loss of state. That came with the fix: before it, none of that mail was delivered.

**Tests.** `crates/core/caller/tests/stories/versions.rs`, where four that begin with `known_issue_` show what is left, and `mail_of_the_librarys_former_version_is_not_acknowledged` in the relay's stories.
`a_receiver_that_can_not_read_an_earlier_versions_mail_does_not_end_settled` in the caller's `stores.rs`.
The story `mixed_libraries` of [the check from outside](../tests/outside/README.md) needs the earlier program, so it is not part of `scripts/test`. Its tokens have `since`, so it still fails where a former receiver comes later.
