# Published admin URLs replaced the operator's own

Status: mended

**Found by** a tester.

**How it showed.** After a colleague's change, `status`, `trace` and `deny --wait` found no relay for an operator who used tunnels. A thief of the publisher's key published its own URLs, and `status` sent it every relay's token.

**Cause.** [A fix](../records/bug-the-status-left-out-new-relays.md) took all the URLs of a newer directory. So did `join`, to check its secrets.

**Fix.** A relay that the operator's file names is asked only at that file's URL. One that the file lacks is still asked at the published URL, with the token for its name, so a thief of the publisher's key can get that one. A relay that a colleague has moved shows as unknown until the file is fetched.

**Tests.** `a_relay_is_asked_at_the_files_url_whatever_has_been_published`; the cases `undoing.py tunnels` and `thief-gets-tokens`.
