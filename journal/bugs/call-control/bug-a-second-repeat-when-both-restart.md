# More than one message came again when the sender was replaced too

Status: mended

**How it showed.** The random histories were given a second form. Replaced incarnations run on, each may reach only the store or only the other party, and the store may fill. Of 40,000, four repeated more than they may. Two stories showed the same of pages.

**Cause.** There were three.

- A new receiver set aside what the old sender sent it, and took that once the *new* sender had accepted it. Only the old one knew what had been delivered (12931, 36950).
- A new sender echoed a receipt before it had read the mailbox, so it did not say that the message was stored (4008).
- A state from before its first stream passed for a new one, once a party without state had written the record (18095).

**Fix.** A receiver takes a stream's notes only when that stream's writer has accepted it, and an echo only from an incarnation that has taken over. The record names the last 16 states that it has replaced.
A page that has written no record compares the log's last writer with that of its own last message.

**Cost.** Five bytes in the record for each start without state. After a sender's restart, the next message waits until it has taken over.

**Tests.** `histories_that_once_broke_it_hold` and `nor_is_it_while_replaced_incarnations_run_on_in_a_split_network` in `crates/core/caller/tests/stories/histories.rs`.
"a page takes no echo…" and "nor do they from a storage…" in `clients/js/test/control.test.mjs`.
