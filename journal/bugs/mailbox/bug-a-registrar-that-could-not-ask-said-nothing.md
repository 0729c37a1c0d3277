# A registrar that could ask no proxy said nothing

Status: mended

**Found by** a tester.

**How it showed.** After the admin secret was rotated in another folder, `enrol` renewed no cell, and logged no line.

**Cause.** It took no reports for no doubt.

**Fix** (`cli/src/renew.rs`). It logs the reason when no proxy answers. The cell's doubt has its own alert.

**Test.** `the_registrar_says_that_it_can_ask_no_proxy` (fleet).
