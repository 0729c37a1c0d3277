# The default mailbox acknowledged from one disk

Status: mended

**How it showed.** In a fleet without store hosts, five messages were acknowledged. The relay with the redb file came back with an empty or old disk. The receiver got none, no error, and `settled: true`.
The same happened with no fault, when a second relay was made a proxy or the first host was retired. The lab hid it, by keeping the file whatever a fault's `disk` said.
A relay whose file could not be opened did not start at all.

**Cause.** One copy can't know that it is old, yet its `Stored` counted as a quorum's.

**Fix.** A file answers `Carried`. The message can still be fetched, but only a receipt acknowledges it. A new file records when it was made, and tells earlier calls that it [knows nothing of them](bug-a-store-that-lost-mail-said-nothing.md).
`meshline fleet` says what such a fleet won't do, refuses a second proxy for the file, and retires it when a cell is added. The file is opened again each second until that works. In the lab it is now on its relay's disk.

**Cost.** Without three stores, nothing is acknowledged while the other party is away, and a sender can leave only its window (128 KiB).

**Tests.** `one_copy_carries_a_message_but_only_a_receipt_acknowledges_it` (caller), `redb_keeps_the_rules` and `a_file_that_cannot_be_opened_…` (mailbox), `a_message_waits_in_the_mailbox_while_its_proxy_is_killed` (fleet),
`the_one_file_mailbox_is_warned_of_and_is_retired_by_a_cell` (daemon), `a_store_fault_empties_the_disk_…` (lab).
