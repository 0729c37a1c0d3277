# A relay voted that a deleted directory was on its disk

Status: mended

**Found by** a tester, in the code.

**How it showed.** A running relay's `directory.toml` was deleted. `publish` still said that it was on disk there, and the relay could not have started with it.

**Cause.** The relay remembered its last write, and never looked again.

**Fix.** It looks for the file whenever it reviews its directory, four times a second or more. If that has gone, it withdraws its vote and writes it again (`daemon/src/spread/store.rs`). A file that was replaced is left alone, since an operator may have put it there for the next start.

**Tests.** `a_relay_whose_directory_is_deleted_stores_it_again` (fleet).
