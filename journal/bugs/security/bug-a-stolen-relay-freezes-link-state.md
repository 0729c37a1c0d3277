# A stolen relay froze a site's link state, beyond its own removal

Status: mended

**How it showed.** One LSA with the highest sequence number kept its site out of service through a rolling restart. One `Outdated` did the like to another site, after that site's next loss of power.

**Cause.** Relays believed any sequence number, but a leader would follow only those under 2⁴⁸.

**Fix.** Both have one ceiling: the seconds since 1970, times 2¹⁶. It rises faster than a site can count, so whatever was believed can be superseded. Honest numbers begin at zero, and the ceiling is never under 2⁴⁶, so a wrong clock does them no harm.

**Cost.** After such an attack, a relay whose clock is behind ignores that site's link state until its clock has passed the time of the attack.

**Test.** `a_site_is_served_again_once_its_stolen_relay_is_removed` and `a_stolen_relay_can_not_freeze_the_link_state_of_another_site`, in `crates/core/relay/tests/stories/abuse.rs`.
