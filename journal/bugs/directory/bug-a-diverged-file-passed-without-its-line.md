# A diverged file passed once it had lost its `# replaces` line

Status: mended

**Found by** a tester.

**How it showed.** A tester's file was ahead of a fleet whose disk had gone back, and lacked a denial that was confirmed since. `publish` refused it. A join did not, and the denial was lost.

**Cause.** The commands dropped that line when they wrote the file, and a file without it was not checked.

**Fix.** A file that is ahead is refused unless the line shows its descent, and the commands keep the line.

**Tests.** In `cli/tests/fleet/amending.rs`: `a_file_that_is_ahead_is_refused_unless_it_shows_what_it_was_made_from`.
