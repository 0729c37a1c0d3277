# Turning TLS on had three sound disks called damaged

Status: mended

**Found by** a tester.

**How it showed.** A cell with mail was stopped, given `tls`, and started. Each store said that its members were damaged, and to move its `data_dir` away. An operator who did so lost all mail.

**Cause.** [The check of the members](bug-a-damaged-list-of-members-kept-a-cell-down.md) took the scheme of their URLs from the present file, and not from the log.

**Fix.** It compares with the log's URLs. A host whose log has the other scheme starts nothing, and says to undo the change. The manual says that such a change takes a new cell.

**Tests.** `turning_tls_on_has_no_disk_called_damaged` (fleet), and the case `databases/store_tls.py turned-on`.
