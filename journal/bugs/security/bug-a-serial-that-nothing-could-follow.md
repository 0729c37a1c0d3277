# A publisher could set a serial that nothing could follow

Status: mended

**Found by** a tester.

**How it showed.** A thief of the publisher's key published serial 2⁶⁴ − 1. No denial could follow until each relay was restarted with another file.

**Cause.** Relays took any serial that was higher than their own.

**Fix.** A relay takes none above 2⁶³ plus the time in microseconds. A fixed ceiling could be reached too, and one near the clock would let a wrong clock keep honest directories out.
`--after-theft` outranks the serials that the relays claim.

**What it cost.** A fleet of 0.2.0 that is already above the ceiling needs `--sign-only` and restarts. After a thief has reached the ceiling, a relay whose clock is slow takes changes late.

**Tests.** `a_thiefs_serial_can_always_be_followed_with_no_restart` (fleet) and `a_directory_whose_serial_is_too_high_is_not_fetched` (relay).
