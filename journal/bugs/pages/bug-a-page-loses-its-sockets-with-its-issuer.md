# A web page opened no socket once its issuer was removed

Status: mended

**How it showed.** An issuer was removed while a call with its tokens went on, as the runbook says to do for a stolen key. A page that opened a socket again was turned away, and ended its call.

**Cause.** [Edges vouched](../directory/bug-rotating-keys-and-restarting-ended-calls.md) only for a token that a library party had shown them, and a page's socket did not ask.

**Fix.** A relay remembers the digest of a page's token for two minutes after it last told that page that its call is admitted, and vouches for it. A socket whose token no listed issuer signed asks the page's edges.

That was not enough. A page in Chromium has one socket, so only one relay knew its token, and when that died the page could never open another. Now the edge gives the digest to each candidate that offers itself, as it does the ticket.

**What it cost.** A token that is well formed and forged is rejected after 0.4 s, and not at once. A page's edge sends one more small signal for each offer, as best effort. Candidates offer every 8 s, so a call is covered only once it is that old.

**What has no fix.** A party that returns for its mail after its call has a token that no edge knows. [A thief could have made the same](../webrtc/bug-a-credential-dies-with-its-secret.md).

**Tests.** `a_page_opens_a_socket_after_its_issuer_is_removed`, in `cli/tests/fleet/returning.rs`; `edges_vouch_for_the_token_of_a_page_only_if_its_call_is_admitted` and `the_token_of_a_page_outlives_the_only_relay_that_it_was_shown_to`, in the relay's stories.
