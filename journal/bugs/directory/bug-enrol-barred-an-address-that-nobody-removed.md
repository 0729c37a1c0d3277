# `enrol` bars an address that nobody removed, and a new token may not lift a bar

Status: mended.

**Found by** a tester of the operator's tools, on real processes, after the change that keeps a stolen host out. 0.3.0 bars no address.

**How it showed.** A host was scaled in while one voter was down. The other voters died, and the operator ran `publish --serial 1`.
A new host at that address was then told "the operator has removed paris/1", in 2 runs of 2. It joined if that voter had been up.

In a second case no host had joined since `enrol` was upgraded. The operator removed a host, replaced the token, and made the host afresh. It was told to replace the token, in 2 runs of 2. No token lifts that bar for eight days.

**Cause.** `Proposal::departed` takes each ephemeral relay that a newer file lacks as removed on purpose, though it may have left since the survivors' directory.
`Departed::shut_out` takes an empty list of tokens for every token.

**Fix.** When a newer file overrules older disks, the relays that its own record has as removed are not judged again. Where no token was recorded, a token whose file was written after the removal is let in. No release had the fault.

**Tests.** `a_file_that_overrules_older_disks_keeps_its_record_of_how_relays_went` (fleet), and `a_newer_token_lifts_the_bar_though_no_token_was_recorded` (operator). Among the findings' cases: `returning/address_is_barred.py overruled`, `returning/address_is_barred.py upgraded`.
