# A rolling restart ended a WebRTC call whose home site had been removed

Status: mended

**Found by** a tester, from the code.

**How it showed.** In a story, a party's home site was removed, and its call went on elsewhere. Once its credential had expired, a rolling restart ended the call.

**Cause.** A relay that has restarted looks for the edge of an expired credential, and asks for the password if its fleet secret is gone. Both searches began at the party's home, and asked nobody if that was not listed.

**Fix** (`ice/src/election/displaced.rs`, `ice/src/password.rs`). Both go to all that may be that party's candidates: two relays at every site. Such a question for a password counts for as much more against the limit on questions.

**Test.** `a_webrtc_call_outlives_its_home_site_and_its_fleet_secret_and_a_restart_of_every_relay` (relay stories).
