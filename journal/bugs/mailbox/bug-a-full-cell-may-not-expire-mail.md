# A full cell might never expire its mail

Status: mended

**How it showed.** By reading only.

**Cause.** A store forgot how far its countdowns had come whenever its node had no leader, and a full cell saves no checkpoint of them. If elections came more often than mail expires, the cell stayed full. No mail was lost.

**Fix.** A store pauses its countdowns while it does not serve. In a full cell it still counts afresh when its own process starts again, so one of the three must run for as long as the mail has left, and lead.

**What it cost.** Nothing.

**Test.** `an_election_pauses_the_countdowns_and_does_not_wind_them_back` (`etcd/expiry.rs`).
