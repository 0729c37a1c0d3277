# A stolen relay denies service for as long as it is listed

Status: no fix is possible

**How it shows.** A thief with one relay's keys keeps announcing that all of its site's links are down. No call to that site is admitted, although its other relay and its links work.

**Cause.** Any relay of a site may become its leader, so any may sign its link state. Relays also believe each other's reservations and mailbox requests, and all hold the fleet's secrets.

**Why no fix is possible.** That one lie could be caught at a site of three, if most of its relays had to sign. A site of two could then not outlive the death of either. And the thief needs no such lie:

- Take an honest relay whose callers fill a link. The fourth promise makes the fleet refuse new calls there.
- A thief can send the very same bytes with no callers at all. Media is sealed end to end, so junk passes for it. Asking for proof would not help: an edge must be able to check any WebRTC party's
  password, and so can make one, and it is shown the tokens of real calls, which stay good for a day.
- The other relays see no difference, so they refuse those calls too.

Only the operator can know which it is. [Removing the relay](../../../docs/operate/runbook.md#a-stolen-relay) ends it.

**What was done.** Its lies about [link state](bug-a-stolen-relay-freezes-link-state.md) and [to its siblings](bug-a-stolen-relays-lies-outlive-it.md) no longer outlast that removal.

**Test.** `known_issue_a_stolen_relay_cuts_its_site_off_while_it_is_listed`, in `crates/core/relay/tests/stories/abuse.rs`.
