# A denial that was confirmed on disk could not be read at a restart

Status: mended

**Found by** a tester.

**How it showed.** With a directory of over 64 KB, in three ways. After the publisher's key was rotated, a restart of the fleet lost a confirmed denial, or no relay started.
Relays that went back to `61ee3f41` together lost one too. And, by reading, damage to the file made every later change unreadable, though each counted as stored.

**Cause.** A small change was stored as a patch on an older file. That file had to be sound and signed by a present publisher, and the earlier program read it alone.

**Fix.** Patches are no longer written. Those of 0.2.0 are still read, whoever signed the file under them, since the patch's own head covers each piece. The first start replaces them by the whole file.
A relay also stores its directory again if the file is damaged or replaced by an older one while it runs. It leaves a file that another publisher signed, which is how a thief's directory is replaced.
Keeping patches would have needed a check of the whole base at each write, a rewrite at each change of `publishers`, and a format that earlier programs refuse. That was not built.

**What it cost.** Each denial or drain writes the whole file at each relay: about 1.8 MB with 8,400 relays. The time that this takes has not been measured.
So [P225](../../../tests/outside/PROMISES.md), that a denial costs no pass over the whole directory, is broken for the disk. A relay still fetches and parses only what has changed.

**What is left.** Going from 0.2.0 straight back to `61ee3f41` still drops a patch, since neither program can be changed. Start this version once in between.

**Tests.** In `cli/tests/fleet`: `a_patch_of_cc437d93_on_a_former_publishers_file_opens_and_is_stored_whole`, `a_large_directory_is_stored_whole_with_each_denial_and_every_relay_restarts_with_it` and `so_does_one_whose_directory_is_damaged_or_replaced_by_an_older_one`.
The cases are `directory/patch_on_a_former_publishers_file.py` and `upgrades/going_back.py patch`.
