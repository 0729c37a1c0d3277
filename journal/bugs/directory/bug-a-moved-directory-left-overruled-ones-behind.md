# A reload that moved the directory left the overruled ones behind

Status: mended

**Found by** a tester, on real processes.

**How it showed.** Two relays returned with a confirmed denial that had been overruled unseen, and set that directory aside. A reload then moved their `directory`. `status` no longer asked for a merge, and after a `publish` the user was admitted.

**Cause.** A relay looked for such directories only beside its present path.

**Fix** (`spread/store.rs`). Before it writes its directory at a new path, it copies there those that are yet to be merged. If that fails, the directory does not count as on disk.

**What is left.** A path that is changed while the relay is stopped takes nothing along, so move the whole folder. By reading, `directory.toml.hang-ups` is written at a new path only when it next changes.

**Tests.** `what_was_set_aside_follows_a_directory_that_a_reload_moves` (fleet), and the case `operations/moved_forgets_overruled.py`.
