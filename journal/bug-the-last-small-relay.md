# A site's last small relay degrades its own calls

Status: open

**How it showed.** In `two-relays-of-three-down`, whose relays have 19 Mbit/s, one relay of a site dies and a second is paused. On 3 of 10 other seeds a call that neither fault hit becomes unusable. At `84367a9` that was 1 of the same 10.

**Cause.** Not traced. A site keeps room for the loss of one relay. Parity, replays and mailbox traffic have [no reservation](small-relays.md).

**Tried.** Nothing.

**Test.** `known_issue_the_last_small_relay_of_a_site_degrades_its_own_calls` in `crates/testing/sim/tests/crowded`.
