# werift ignored a stale nonce

Status: mended

**How it showed.** On a starved machine, a werift call by TURN stayed `connecting`. Its server had sent 14 more challenges than it had clients.

**Cause.** If a client's first answer takes over 200 ms, the server times it again, with error 438 and a new nonce. That error had no signature, as RFC 5389 advises. werift drops any unsigned answer to a signed request.
So it could not connect over a slow last mile, and its calls would have ended with their first nonce, after 30 to 60 minutes.

**Fix.** The error is signed, as RFC 8489 allows, if the request was signed with the allocation's key. Anyone else would gain a text to guess passwords against.

**Tests.** `a_stale_nonce_is_reported_with_a_signature_but_only_to_the_allocations_owner`, and the long form of `tests/stacks/run`.
