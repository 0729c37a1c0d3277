# A browser's standby knew only its old address

Status: partly mended

**How it showed.** Seed 73001310 of the WebRTC sweep. A party changed its address, and its edge died a second later. It had no media for 1.04 s. Two of twelve other seeds of that world failed too.

**Cause.** The edge knows a new address at once, by the party's audio. The standby learned it only from the party's next check, which can be seconds away, and meanwhile bid at the old one.

**Fix.** The edge announces the new address to its first successors, three times (`Moved`), and they challenge it. That is hearsay, so the address gets no media until the party has sent or checked from it there.
A successor takes the news only from the party's edge, and not for an address at which it knows another party.
So it does if the party had moved before its first media, or just before this edge took it over.
That fix had [two faults](bug-news-of-a-move-crossed-two-calls.md), which are mended.

**Cost.** A new message, which older relays drop and count as malformed. A party that keeps moving can draw one a second to each of two relays.

**What is left.** Many NATs let in nothing from a relay to which the new port has not yet sent. No relay can reach the party through those until it checks again. The simulator's NATs don't filter.

**Tests.** `a_standby_finds_a_party_that_has_not_checked_it_since_its_address_changed` and `known_issue_no_standby_reaches_a_new_address_behind_a_nat_that_filters`, in `crates/core/relay/tests/stories/webrtc.rs`.
`a_browser_that_has_just_roamed_is_found_by_its_standby`, in `crates/testing/sim/tests/recovery/swept.rs`.
