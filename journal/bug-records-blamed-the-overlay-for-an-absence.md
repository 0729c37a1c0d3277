# Records blamed the overlay for a party that was offline

Status: partly mended

**Found by** a tester.

**How it showed.** With no fault in the overlay, a party was offline for 40 s, or a WebRTC party for 25 s, and came back. Every such call was counted as ruined by the overlay.

**Cause.** Its session had ended meanwhile, so no meter at its edge saw both ends of the gap. The receiver's edge did, and the difference went to the overlay.

**Fix.** A keeper remembers for how long a party had been silent when a sound edge gave it up, and puts a gap as long down to its last mile. An edge does the same for a caller whose ticket has missed two renewals, while that edge ran. A report of a party that was admitted again replaces the earlier one, whatever its count of moves.

**What is left.** A WebRTC party that is admitted again has the same epoch as before. If the other party's half then comes before its own second, the keeper takes the call for complete, and logs it as short and ruined by the overlay. That was one call in five.
Counts of packets would show that it went on, but they fall short at each change of edge, and a call that is wrongly waited for is not counted.

**Tests.** `a_party_that_was_offline_for_longer_than_its_edge_waits_is_blamed_for_that`. Among [the findings' cases](../tests/outside/findings/README.md): `relays/blame_for_absence.py`, and `operations/stock_records.py away`, which is expected to fail.
