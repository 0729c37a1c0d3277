# A confirmed denial was lost, or undone by another operator

Status: mended

**How it showed.** Killing the relay that `deny` had spoken to lost 25 of 32 denials. With every disk full, `--wait` still reported success. An operator with yesterday's folder undid a denial, or listed a
stolen relay again. Of two denials made together, one was often lost, and `enrol` beside `deny` left the file as invalid TOML. Nothing was ever synced, not even private keys.

**Cause.** A relay answered from memory, and asked only whether the serial was higher. Every signing raised the serial, so any folder caught up by being used. Between relays the greater hash won, and nobody was told.
Nothing locked the folder.

**Fix.** Publishing is now [a round of Paxos](../../../docs/operate/directory.md#how-a-change-is-confirmed) among the relays that are known to have run. A directory names the one that it replaces, and takes a new serial only
once half of them have promised it. The command succeeds when more than half have it in force and synced. `meshline fleet` gives its drafts serial 0. The folder is locked, and files are synced with their folders.

**What it cost.** A change takes three rounds of requests to every listed relay, where it took one request. A relay that is silent adds a second. With more than half the voters down nothing is published
without `--serial`, and with exactly half it is in force but not confirmed. A fleet that is reached only through tunnels needs more than one if its sites have over four relays.

**Limits.** [Two rare races](bug-two-publishers-can-still-lose-a-change.md) are open. No power was cut: the test sees the calls to `fsync`.

**Tests.** `cli/tests/fleet/confirming.rs`, and `a_directory_is_not_confirmed_by_a_relay_that_has_promised_a_newer_one_or_has_not_stored_it` in the relay's stories.
