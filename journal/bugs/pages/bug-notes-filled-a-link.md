# One call's notes could get a link's new calls refused

Status: mended

**How it showed.** Both tokens of one call opened a socket at each of six relays, and sent notes within each socket's rate. An admitted call on their link of 8 Mbit/s lost nothing, but a new one was refused.

**Cause.** A note that names no relay is copied to each of the other page's edges, and was charged once. New calls' requests are best effort, as notes are.

**Fix.** A relay charges each copy to the leg, and drops what is over 384 kbit/s (`relay/src/fetch_limit.rs`). A token still has that rate at each relay that takes it.

**What it cost.** Nothing for `clients/js`, which sends less.

**Test.** `a_pages_notes_are_charged_for_each_copy` (relay).
