# `publish --to` was refused by a relay whose directory was never confirmed

Status: mended

**Found by** a tester.

**How it showed.** A tester followed the runbook for a relay that was behind. It said that the fleet's directory "was not made from" its own, and went on lacking a denial.

**Cause.** That check also applied to a directory which a quorum had promised, and which therefore overtakes any other.

**Fix.** It no longer does.

**Tests.** In `cli/tests/fleet/procedures.rs`: `a_relay_with_a_directory_that_was_never_confirmed_can_be_given_the_fleets`.
