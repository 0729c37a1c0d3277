# One damaged copy made the former library's mail pass for another call's

Status: mended

What is described as left below took relays from before `61ee3f41`.

**How it showed.** In a story, the former library had left one acknowledged message, and its sender had been upgraded since. One of the cell's three copies had a flipped bit. The message was never delivered, though the other two were sound.

**Cause.** One fragment that did not open was enough to take all mail with low numbers for another call's.

**Fix** (`mail.rs`). It takes two failures, and the fetch after the first asks for another copy.
An answer that arrived twice still counted as two, and the message was lost as before. Now failures within 500 ms count as one. To count one for each fetch was tried first, and failed: the repeat came after the next fetch had left.

A slow mailbox did the same with no repeat in the network, since the damaged copy was asked for again before its first answer came. A round trip of 600 ms was enough.
At 3.2 s one copy was [taken for all three](bug-unreadable-former-mail-held-up-later-messages.md), and a later fragment was passed over too. So the 500 ms now grow by as long as that copy was being asked for, up to 5 s.

It now takes three failures, so two damaged copies, or one late repeat, are not enough. With the first fragment damaged, the table's last two rows then fell to 0 and 2.

Last, failures came to count only if they are 5.5 s apart, which outlasts a proxy's timeout of 3 s and the way back. With 2 s of jitter and half of all packets repeated, no story of 100 then lost a message.
A party that has hung up, and knows of no later stream, keeps the shorter wait.

**Cost.** Under a name that another call has used, the first message waits 11 s.

**Then answers came to name their copy** (`copies.rs`). The end of an answer has the node's ID and a digest of its first fragment, and mail is passed over only once two nodes are known to hold bytes that did not open.
The copy that was asked for would not do, since each proxy counts from its own nearest. Three nodes can't be asked for, since one may be down.

**What is left.** Edges and proxies of earlier versions drop that name. Through them, three late answers of one copy are still counted, unless a sound copy has come first. The mail is passed over, and the receiver ends unsettled. So is mail of which two copies are damaged, with such answers.
The table counts the stories of 100 that lost a message, before and after the 500 ms began to grow, and before the later changes. Each had one damaged copy, and 10% loss and this jitter for 5 s.

| jitter each way | packets repeated | first fragment damaged | second damaged |
|---|---|---|---|
| 300 ms | half | 4, then 0 | 0, then 0 |
| 1 s | none | 41, then 3 | 6, then 0 |
| 2 s | half | 83, then 29 | 50, then 3 |

**Tests.** `one_damaged_copy_does_not_make_the_former_versions_mail_another_calls`, `one_damaged_copy_that_arrives_twice_is_not_taken_for_two`, `one_damaged_copy_in_a_slow_mailbox_is_not_taken_for_two` `nor_for_all_three`, `one_damaged_copy_that_comes_again_seconds_later_…` and `two_damaged_copies_…`, in `crates/core/caller/tests/stories/versions.rs`.
`one_damaged_copy_whose_answers_are_many_seconds_apart_…` there has named answers, and `what_is_damaged_on_the_nearest_disk_…` (store) shows that a cell gives them. Expected to fail: `known_issue_through_earlier_relays_one_damaged_copy_is_taken_for_three`.
