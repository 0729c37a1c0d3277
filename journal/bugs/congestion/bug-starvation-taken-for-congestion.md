# A starved relay took its own lateness for congestion

Status: mended

**How it showed.** After 3 s of busy loops on the relays' core, links with no limit shed up to all their calls, and loss went on for 4 s more.

**Cause.** A delay sample was left out only if the peer said that it was behind. But a relay that is preempted between reading its clock and sending adds delay too,
and what a full socket dropped counted as the link's loss.

**Fix.** Between relays, delay is left out if either machine is behind. Loss is left out for what was sent before this relay's last long stall, or was answered very late by a machine that is behind.

**What it cost.** A relay that is always late finds real congestion by loss alone.

**Test.** `a_starved_sender_does_not_take_its_own_lateness_for_congestion` in `trunk/tests/stories/congestion.rs`.
