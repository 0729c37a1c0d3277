# A web page opened no socket once its issuer was removed

Status: mended

**How it showed.** An issuer was removed while a call with its tokens went on, as the runbook says to do for a stolen key. A page that opened a socket again was turned away, and ended its call.

**Cause.** [Edges vouched](bug-rotating-keys-and-restarting-ended-calls.md) only for a token that a library party had shown them, and a page's socket did not ask.

**Fix.** A relay remembers the digest of a page's token for two minutes after it last told that page that its call is admitted, and vouches for it. A socket whose token no listed issuer signed asks the page's edges.

**What it cost.** A token that is well formed and forged is rejected after 0.4 s, and not at once.

**What has no fix.** A party that returns for its mail after its call has a token that no edge knows. [A thief could have made the same](bug-a-credential-dies-with-its-secret.md).

**Tests.** `a_page_opens_a_socket_after_its_issuer_is_removed`, in `cli/tests/fleet/returning.rs`; `edges_vouch_for_the_token_of_a_page_only_if_its_call_is_admitted`, in the relay's stories.
