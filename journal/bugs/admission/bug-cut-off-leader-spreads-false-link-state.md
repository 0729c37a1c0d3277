# A leader that had been cut off spread false link state

Status: mended

**How it showed.** After a relay was isolated for 1.3 s, calls that it had never carried left a sound link, with a gap of 300 ms (seed 31000889 of the first sweep).

**Cause.** A relay took itself to be alone only if it had heard nothing since its last trunk fell silent. A datagram that was already on its way from afar spoiled that. The leader then stored an LSA with
its links down, which its siblings fetched when it returned.

**Fix.** What arrives within 400 ms of the silence, and is followed by 200 ms of nothing, does not count.

**What it cost.** The idle survivor of a site may hold back its link state until it next hears a probe.

**Test.** `a_leader_that_is_cut_off_does_not_take_a_straggler_for_proof_that_its_links_are_down`, in `relay/tests/stories/reservations.rs`.
