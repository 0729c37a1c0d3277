# A WebRTC party swung between two sites after the directory had changed

Status: partly mended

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

**What it cost.** Those signals. No format has changed. With nobody between them, there are still two edges for about a second.
The wider search also made [a flood of offers](bug-expired-credentials-drew-a-flood-of-offers.md) worse, which is mended.

**What is left.** In two cases a candidate that has restarted can't take over, so the party is silent if its edge then fails and it has no other.

- The edge has fallen below the first 8 of its site, where the search does not reach, and the credential has expired.
- The credential's fleet secret is gone, and only displaced relays have its password. A restarted relay asks only listed ones.

Naming the candidates in the ufrag would mend both. That was not tried.

**Tests.** `displaced.rs` in the relay's stories. Each of the three rules has a story that fails without it. What is left has the two `known_issue_` stories there.
