# A denial that was confirmed on disk could not be read at a restart

Status: mended

**Found by** a tester.

**How it showed.** With a directory of over 64 KB, in three ways. After the publisher's key was rotated, a restart of the fleet lost a confirmed denial, or no relay started.
Relays that went back to `61ee3f41` together lost one too. And, by reading, damage to the file made every later change unreadable, though each counted as stored.

**Cause.** A small change was stored as a patch on an older file. That file had to be sound and signed by a present publisher, and the earlier program read it alone.

**Fix.** A patch is written only on a file that the relay has written or checked, that has not changed since, and that the same key signed. Otherwise the directory is written whole.
So 0.2.0 can read every patch, even after a crash. A patch is read whoever signed the file under it, since its own head covers each piece.
A relay joins the two when it stops and when it starts.
It stores its directory again if either file is damaged, deleted or replaced by an older one, and reads both every ten minutes. It leaves a file that another publisher signed, which is how a thief's directory is replaced.

**What the first fix got wrong.** It wrote no patches at all. Each denial then wrote about 1.8 MB at each of 8,400 relays, which broke [P225](../../../tests/outside/PROMISES.md).
A format that earlier programs refuse would not do either: they then start from the fleet's first directory, beside their configuration, and lose more.

**After a kill** the patch stayed, and `61ee3f41` reads none: 3 of 3 relays that went back so far served without a confirmed denial. That program can't be changed, and going back is supported for one release.
To go further, `meshline relay --compact` joins the two files, and the package's unit runs it after every stop. A start and a stop would do the same, but would serve callers meanwhile, and can't be a unit's `ExecStopPost`.
It refuses while the relay's port is in use, since a running relay could store a later patch between its reading and its writing.

**Tests.** In `cli/tests/fleet`: `a_denial_or_a_drain_does_not_write_a_large_directory_again_until_its_relay_stops`, `the_units_last_step_leaves_a_killed_relays_directory_in_one_file`, `a_patch_never_rests_on_a_former_publishers_file_and_is_replaced_if_it_is_lost`,
`a_patch_of_cc437d93_on_a_former_publishers_file_opens_and_is_stored_whole`, `a_large_directory_that_is_damaged_is_stored_whole_and_every_relay_restarts_with_it` and `so_does_one_whose_directory_is_damaged_or_replaced_by_an_older_one`.
The cases are `directory/patch_on_a_former_publishers_file.py` and `upgrades/going_back.py patch`, also with `KILLED=1`.
