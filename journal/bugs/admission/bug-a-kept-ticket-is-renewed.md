# A kept ticket could be renewed, and then used on a full link

Status: mended

**How it showed.** Showing a ticket for 100 ms every four minutes renewed it. After 20 minutes it was admitted on a full link. The honest call there lost nothing.

**Cause.** An edge trusted a ticket for a reservation for five minutes, and at once gave a new one.

**Fix.** A ticket is now good for its reservation for 72 s, which is how long that is kept. One that is renewed after that, on a full link, says that nothing is reserved, and takes no reservation at the next edge. It is [dated as lapsed](bug-giving-way-was-forgotten.md), so its audio there ranks below admitted media too.

**Cost.** None.

**Test.** `a_ticket_that_is_renewed_on_a_full_link_is_good_for_no_reservation`, in `crates/core/relay/tests/stories/tokens.rs`.
