# A browser and the library were admitted to one call

Status: mended

**How it showed.** One party of a call was a bare browser, and the other used the library. Both were admitted and held a reservation. The browser stayed `connecting`, and neither was told why.

**Cause.** One credential serves both kinds of client, and neither edge knew which kind the other party was. No document, scenario or test mixes them on purpose, but for two tests of hostile callers.

**Fix** (`relay/src/edge/admission.rs`). A WebRTC party's leg state says what it is, and a library's edge answers that with its own kind. An edge that hears of the other kind from the other edge itself refuses the call as `incompatible`.
It first [makes sure that the other party is still there](bug-libraries-are-refused-after-browsers.md), since that may join again as the other kind. A browser gets the reason as the phrase of its error 403.

At first every leg state said its kind. Those three bytes cost an admitted call one packet in the story of a flood of attaches across a thin link. Now calls of the library send no more than before.

**Cost.** Five bytes in the state and the ticket of a WebRTC leg. A hostile caller with a ticket from earlier in the call can still resume beside a browser. A relay of `61ee3f41` does not say the kind, and the call is then admitted as before. A library of that version can't read the new reason, and ends as if no edge had answered.

**Tests.** `mixed_clients.rs` in the relay's stories.
