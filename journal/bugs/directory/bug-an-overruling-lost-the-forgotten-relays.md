# After `publish --serial`, `deny --wait` no longer asks a forgotten relay

Status: mended.

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** While one voter was down, a host joined, carried a call, was cut off, and was forgotten. The other voters died, and the operator overruled them from the folder in which `enrol` ran.
`deny --wait` then exited with 0, and 500 packets of the denied user arrived in the next 10 s, in 2 runs of 2. If that voter had been up, it exited with 1 and named the relay.

**Cause.** `Proposal::departed` starts from the survivors' directory, and never reads the record of removed relays in the operator's file. By the code, the bar on a stolen host's address is lost in the same way.

**Fix.** An overruling merges the record of the operator's file too, as it does that file's denials.

**Tests.** `a_file_that_overrules_older_disks_keeps_its_record_of_how_relays_went` (fleet). Among the findings' cases: `returning/overruled_record.py forgotten`.
