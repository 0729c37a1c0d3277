# A WebRTC party swung between two sites after the directory had changed

Status: mended

**How it showed.** Under its call, one relay of each party's site was removed, another was added, the fleet secret was rotated, and all relays restarted in turn.
The party then changed between its home's only relay and the other party's edge every 3.5 s, with no fault.
When that home relay was killed, such a party had a gap of 1.3 or 1.9 s. The others had 0.4 s. It showed in 2 calls of 24, on real processes at `2cbbbe1`.

**Cause.** It was the relay that was added. A ufrag does not list the party's candidates, so they work each other out from the present directory.
The new relay had *displaced* one of them from that list, and the party was at that one while its home relay restarted.

The home relay offered itself only to the listed ones. Nobody answered, so it took the call for a new one, and became a second edge.
Whichever edge had been without packets for 3 s then announced itself to the other party's edge, and so drew the party. Neither was the other's successor.

With an expired credential the home relay got no ticket and could not answer, so the party lost it for good. Two siblings of a site that had grown did the same to each other.

**Fix** (`ice/src/election/displaced.rs`).

- A candidate that knows of a displaced edge answers an offer with that edge's lead.
- One that knows of no edge offers itself to up to 8 relays at each of the three sites, if it is displaced itself or the credential has expired.
- A displaced edge whose party has sent nothing for a second sends them its lead, and again every 4 s. So two edges meet even with nobody between them.
- An edge that is not listed remembers the party's other candidates. Every 2 s it sends the password and its lead to one that has stopped offering.
  The wider search does not reach an edge below the first 8 of its site, and a candidate that restarts after the fleet secret is gone has no password to search with.
- A candidate that lacks the password asks all listed candidates, and not only the first three, which may all be new.

**What it cost.** Those signals. No format has changed. With nobody between them, there are still two edges for about a second.
A candidate that has crashed and restarted may wait 8 s for an edge that is not listed, and 2 s for each other that is missing.
The wider search also made [a flood of offers](../security/bug-expired-credentials-drew-a-flood-of-offers.md) worse, which is mended.

**Tests.** `displaced.rs` in the relay's stories. Each rule has a story that fails without it.
