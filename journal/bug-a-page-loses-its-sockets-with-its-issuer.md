# A web page opens no socket once its issuer is removed

Status: open

**How it shows.** An issuer is removed while a call with its tokens goes on, as the runbook says to do for a stolen key. A page that opens a socket again is turned away, and so is a party that returns for its mail.

**Cause.** [Edges vouch](bug-rotating-keys-and-restarting-ended-calls.md) only for a token that a library party showed them in a call that is still admitted, and a page's socket does not ask.

**What was tried.** Nothing has been built. The relay that holds a page's other socket could vouch in the same way. An issuer that was not stolen is kept until no call can have its tokens.

**Test.** `known_issue_a_page_opens_no_socket_once_its_issuer_is_removed`, in `cli/tests/fleet/returning.rs`.
