# A denial failed beside a draft that moved relays

Status: mended

**Found by** a tester, in the code.

**How it showed.** The operator's file gave two relays of three new admin URLs, which were not in use yet. `deny` found too few voters.

**Cause.** The command asked relays that only the fleet's directory lists, but knew each of the others only by the file's URL.

**Fix.** A relay that gives no vote there is asked at the URL that the fleet has for it (`survey` in `publish/proposal.rs`).

**Tests.** `a_denial_reaches_relays_that_the_operators_file_has_yet_to_move` (fleet).
