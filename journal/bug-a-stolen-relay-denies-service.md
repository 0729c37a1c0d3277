# A stolen relay denies service for as long as it is listed

Status: open

**How it shows.** A thief with one relay's keys keeps announcing that all of its site's links are down. No call to that site is admitted, although its other relay and its links work.

**Cause.** Any relay of a site may become its leader, so any may sign its link state. Relays also believe each other's reservations and mailbox requests, and all hold the fleet's secrets.

**Fix.** Not tried: it would take link state that most of a site's relays sign, and a site of two has no majority. [Removing the relay](../docs/runbook.md#a-stolen-relay) ends it.

**Test.** `known_issue_a_stolen_relay_cuts_its_site_off_while_it_is_listed`, in `crates/core/relay/tests/stories/abuse.rs`.
