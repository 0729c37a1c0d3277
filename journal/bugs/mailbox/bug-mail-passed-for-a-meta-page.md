# One user's mail passed for a database's meta page

Status: mended

**Found by** a tester, before any release had it.

**How it showed.** A user repeated a summary of chosen bytes, and all three stores were then killed and started. With those bytes at 64 KiB of one database, the cell reported a loss and set a sound disk aside. With two, it could stay down.

**Cause.** The gate's [reader of the database](bug-a-backup-of-running-stores-lost-later-mail.md) looked for a meta page at 0, 4, 16 and 64 KiB, and believed the latest. With pages of 4 KiB, the last two hold mail.

**Fix.** The first page says where the second is. Only if the first is damaged does the gate search, upwards, and it stops at the first meta page whose page size is its own offset.
So mail is not looked at unless both meta pages are damaged, and etcd can't start from such a file.

**Tests.** `mail_does_not_pass_for_a_meta_page` (`store/database.rs`), and the cases of `restores/forged.py`.
