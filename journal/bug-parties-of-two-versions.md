# Messages between two versions of the library are acknowledged and lost

Status: open.

**How it shows.** One party has the library of `84367a9`, and the other has that of `2cbbbe1`. The fleet is sound and has a cell. Three messages are acknowledged, and none is delivered.
The receiver says that the first is damaged. The older receiver then ends unsettled, but **the newer one ends `settled`**.
The same happens to mail that was left before an upgrade, if its receiver's app is upgraded before it comes.

**Cause.** The format of stored fragments changed when each incarnation was given its own stream. The mailbox can't read them, so it stores and acknowledges either kind. Nothing tells a sender which version its receiver has.

**What to do.** Put both parties of a call on the same version. Two parties that both have the older one still talk through an upgraded fleet.

**Test.** The story `mixed_libraries` of [the check from outside](../tests/outside/README.md), which fails. It needs the earlier program, so it is not part of `scripts/test`.
