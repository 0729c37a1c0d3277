# Records blamed the overlay for a party that was offline

Status: mended

**Since then.** A later stretch extends the record, so it need not be known that a call is over. Test: `both_webrtc_parties_are_away_and_come_back`. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** With no fault in the overlay, a party was offline for 40 s, or a WebRTC party for 25 s, and came back. Every such call was counted as ruined by the overlay.

**Cause.** Its session had ended meanwhile, so no meter at its edge saw both ends of the gap. The receiver's edge did, and the difference went to the overlay.

**Fix.** A keeper remembers for how long a party had been silent when a sound edge gave it up, and puts a gap as long down to its last mile. An edge does the same for a caller whose ticket has missed two renewals, while that edge ran. A report of a party that was admitted again replaces the earlier one, whatever its count of moves.

A WebRTC party that is admitted again has a new incarnation, and those have no order. If the other party's half came before its own second, the keeper took the call for complete, and logged it as short and ruined by the overlay. That was one call in five.
Now a half also says when the other party was last heard. If that is of another incarnation, and after the keeper's half of it had ended, the keeper waits for the next.

**Cost.** If that next half is lost, the call has no record. A half from an edge of an earlier version does not say, and is treated as before.

**What is left.** If both parties are away until their edges give them up, the call is logged then, and not again. A WebRTC party's hang-up is encrypted, so its edge sees the same in both cases.

**Tests.** `a_party_that_was_offline_for_longer_than_its_edge_waits_is_blamed_for_that` and `a_webrtc_party_that_was_away_and_leaves_last_does_not_shorten_its_call`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/blame_for_absence.py` and `operations/stock_records.py away`.
`known_issue_both_webrtc_parties_are_away_and_come_back` is expected to fail.
