# A link that loses all its gateways at both ends stays down

Status: mended

**How it showed.** Two sites have eight relays each. The link's gateways are killed at both ends, and stay listed. A call that is placed 20 s later is not admitted, though both sites have running relays.
With the gateways killed at one end only, it is admitted and loses nothing.

A first version of the test passed, with parties that could reach both sites. The fault shows once each can reach only its own.

**Cause.** Each end chooses [substitutes](bug-gateways-listed-before-they-run.md) from what its own trunks show. A substitute has no trunk to the far site's other relays, so it sees none of them running.

**Fix.** A substitute that knows of no running relay at the far end dials that site's other relays in order of rank, four at a time, for 2 s each. The far substitutes are the first in that order that run.
Dialling all at once would be quicker, but would cost 60 trunks for each such link to a dark site. Listed gateways don't search, so a dark site alone causes no new dials.

**What is left.** A link with several crews stays down while no crew runs at both ends, if some gateways still run at each. Calls then go through a third site.

**Test.** `relay/tests/stories/lost_gateways.rs`.
