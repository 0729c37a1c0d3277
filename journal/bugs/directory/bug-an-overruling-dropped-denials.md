# `publish --serial` dropped denials that the relays showed

Status: mended

**Found by** a tester.

**How it showed.** By reading, and then in a test. The runbook prescribes that option for a theft in a fleet of two.

**Cause.** An overruling took nothing from the fleet's directory.

**Fix.** It keeps the denials, unless another publisher's key signed them, or the operator's file is the newer. Without that last condition, a tester saw it undo a `deny --undo`.

**Tests.** `a_file_that_overrules_the_fleet_keeps_its_denials` (fleet).

**Since 0.2.0.** Both exceptions [lost confirmed denials](bug-an-overruling-took-the-fleet-for-an-ancestor.md), and are gone.
