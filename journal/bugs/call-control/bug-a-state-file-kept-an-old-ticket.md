# A state file kept an old ticket

Status: mended

**Found by** a tester.

**How it showed.** A party that had said nothing for a while was killed and resumed. It lost its call if the fleet secret had been rotated, and its video if the link was full.

**Cause.** The state was saved at admission and for messages, and not when the edge sent a new ticket.

**Fix.** It is saved whenever the ticket changes.

**Cost.** A party with a state file writes and syncs it about every 10 s.

**Tests.** `a_party_resumes_from_its_state_after_the_fleet_secret_has_been_rotated` (relay).
