# Messages between two versions of the library are acknowledged and lost

Status: partly mended

**How it shows.** One party has the library of `84367a9`, and the other has that of `2cbbbe1`. The fleet is sound and has a cell. Three messages are acknowledged, and none is delivered.
The receiver says that the first is damaged. The older receiver then ends unsettled, but the newer one ended `settled`.
The same happens to mail that was left before an upgrade, if its receiver's app is upgraded before it comes.

**Cause.** The format of stored fragments changed when each incarnation was given its own stream. The mailbox can't read them, so it stores and acknowledges either kind. Nothing tells a sender which version its receiver has.

**Fix.** A receiver no longer ends `settled` if it finds fragments without their sender's record, or one that its sender sealed in a form that it can't read.
[Longer names for streams](bug-two-incarnations-with-one-tag.md) would have done the same harm to the library of `2cbbbe1`. So records and stored fragments keep a form that it can read, and the new bits follow that.

**What is left.** The messages are still acknowledged and not delivered. Reading the older form has not been tried, nor has refusing it at the proxies.
A receiver misses the older mail if its sender has since been upgraded, and its own state is beyond that mail.

**What to do.** Put both parties of a call on the same version. Two parties that both have the older one still talk through an upgraded fleet.

**Tests.** `a_receiver_that_can_not_read_an_earlier_versions_mail_does_not_end_settled` in `crates/core/caller/tests/stories/stores.rs`. The story `mixed_libraries` of [the check from outside](../tests/outside/README.md), which fails. It needs the earlier program, so it is not part of `scripts/test`.
