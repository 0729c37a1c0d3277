# A store that had lost mail said that there was none

Status: mended

**Since this was written.** A restore of any age is told. [A restore of every memory too](bug-mail-on-disks-that-are-gone.md) is a true limit, with an entry of its own.

**How it showed.** Two disks of a cell came back empty, or all were restored from backups, or another store took the cell's number. The receiver of an acknowledged message got nothing, and ended `settled: true`.
After a restore, a disk of the abandoned history could also win a cold start until the third node had joined.

**Cause.** An absent ledger read as "nothing was stored", from any store that answered to the cell's number.

**Fix.** A store keeps the time since which it has lost nothing, and a token says when its call began. For an earlier call the store answers `Unknown`: the party gets an error, is not acknowledged by that store, and can't end settled.
A time was chosen over a random identity in the directory, because new calls then work again without an operator.

- The gate sets the time at a founding, when two disks are empty, and when the highest log is behind a `witness` file, which now holds the commit index.
- After a loss, etcd first runs with `--max-txn-ops=1`. That refuses every request for a caller, and lets the gate write its one key. Then it is started again.
- A proxy remembers [the latest write](bug-later-writes-hid-a-restore.md) that two nodes have shown it, and saves that. If the cell goes back, or another takes its place, it sets the time itself.
- Each disk names its history by that time, and one of an earlier history counts as empty.

**Cost.** Two claims in a token. A start after a loss takes one more election. Each proxy reads one key from each node four times a second, and writes a small file as often, as a store does its witness.
Calls that were minted before a cell was founded are not acknowledged by it. The backend's clock is compared with the stores', so [a token from the future](bug-a-token-from-the-future-hid-a-loss.md) is not acknowledged.

**Tests.** `cli/tests/store/losses.rs`, and `a_store_that_may_have_lost_mail_is_reported_and_neither_acknowledges_nor_settles` (caller).

**Pages.** A sender that was loaded again after the loss went on directly, and the receiver, which had no reason to fetch, got no error. It now fetches whenever it meets a later incarnation.
The next message can still come just before the error. Test: "a receiver is told of a mailbox's loss…" in `clients/js/test/control.test.mjs`.
