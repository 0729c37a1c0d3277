# Void tokens, marks and stores, tried from outside

A tester who wrote none of it tried [the rule for void tokens](../decisions/call-control/a-void-token-finishes-only-its-own-record.md) and the fixes made with it, on real processes at `5f45eaf5`.
The fleets shared three cores of a very busy machine. **This is not peak load,** and each case ran once.

## What broke

- [An earlier library lost a removed issuer's call](../bugs/failover/bug-a-token-was-found-void-before-its-voucher.md). Mended.
- A party's record was last written through relays of `6a4c57e6`. They were upgraded, and its issuer was removed while it was away. It got none of its 3 messages, as before the rule, but ended as `superseded` though no other run had joined.
  The store can't tell whose such a record is, and to let the token through could end a successor's call. So [the manual](../../docs/use/control.md#void-tokens) now says that it needs a new token.

## Hand-overs

A party was handed from one user to another, one of them was denied, and three messages were sent while both were away. The denied user then ran again, with her state and without.

| also | library | pages, under Node |
|---|---|---|
| nothing | held | held |
| the denial is undone, and she returns for the mail | held | held |
| her successor is denied too | held | held |
| she is paused in the hand-over, and wakes after her denial | held | held |
| her successor takes over her state file, or hands the party back and is denied | held | not tried |
| her successor joins only after the denial | the denial had ended the admitted call, as it should | held, in a call that was never admitted |
| every relay and store is killed, together or in turn; or a one-file mailbox's relay is | held | not tried |

"Held" means that she got nothing and ended as `refused`, within 0.6 s by the library and 2.8 s as a page, and that the rightful user got all three. Where the restarts kept that user away for over a minute the sender had ended as `lost`.

## A load with every kind of client

An outside checker judged a record of library, page, ICE, TURN, sidecar and pion calls.

| faults | seed | acknowledged messages that arrived | packets, none twice | flags |
|---|---|---|---|---|
| overlapping, 150 s | 9301 | 2,903 of 2,903 | 113,625 | a page ended as `lost` |
| the same, and stores lose disks, 150 s | 9302 | 464 of 464 | 102,951 | an ICE call was silent for 7 s |
| one at a time, 120 s | 9303 | 3,136 of 3,136 | 110,379 | none. Media was back within 1 s in 384 of 384 |
| overlapping, 150 s, after the mend | 9304 | 3,609 of 3,609 | 128,547 | none |

- The page was reloaded with unacknowledged messages, the cell was in doubt, and the other page had a new storage. [Its manual](../../docs/use/pages.md) says that it then ends so.
- All six relays had restarted within 5 s, two with old disks. None had a lease for 6.6 s, and the call came back 0.4 s after that. A storm at `6a4c57e6` had a silence of 7.3 s after every node was killed.
- In the second run 18 more messages were not judged, since their receiver had not finished when the run ended.

## The rest

- The authors' cases held when run again: a rejoin while offline by the library and by a tab, the sidecar's denial, an outvoted store, a flipped revision, a whole disk's restore, and `--serial` with old contents.
- After a restart of a one-file mailbox's relay every waiting message was marked.
- `relay --compact` refused beside a running relay, was harmless twice over, and left a file in which `6a4c57e6` had the last denial.
  It exits with 0 and says nothing if the file is damaged or missing. It deletes a damaged patch, which no version could have read.

Not tried: real browsers, wrong clocks, and `--serial` with a cell that only overruled relays knew.
