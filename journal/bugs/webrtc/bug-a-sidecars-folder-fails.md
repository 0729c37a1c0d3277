# A sidecar whose folder fails crosses calls, or loses them

Status: partly mended

A server with one port goes on sending to a lost party's port until its ICE fails, for up to 30 s. If a new party gets that port, the sidecar passes those packets into its call, where SRTP rejects them.

| fault | what it did | now |
|---|---|---|
| a party's file is damaged | Its ports were free at once. With 40 ports to choose from, 2 of 8 new calls got all of another's audio | the ports in the file's name go into quarantine |
| the disk is full | A failed write removed the party's old file, and was never tried again. So a restart lost the call, even long after there was room | the old file stays unless the party was removed, and the write is tried each second |

**What is left.** A sidecar that starts with an empty folder knows no old port. With Linux's 28,000 ports and 800 old parties, about 3% of the new ones of those 30 s get one. Keep `--dir` across restarts.
A party whose saved port has been taken by another process can likewise get that of a party that is restored after it.

**Tests.** `stock/sidecar.py damaged-files`, `full-disk` and `lost-folder`, and those in `sidecar-daemon/src/folder.rs`.
