# A sidecar said `admitted` after the other party was denied

Status: mended

**Found by** a tester, on real processes.

**How it showed.** After `deny --user` of the browser, the server's party had no media. Its state was still `admitted`, with no `why`, 40 s later. So a backend could not learn that the call was over.

**Cause.** An edge tells no stock client of the other party's denial, and goes on answering its checks. The sidecar's state goes by those answers.

**Fix.** A sidecar's ufrag says what it is, so its edge refuses its checks with `denied`. The sidecar takes that for final, even in an admitted call: the relays forget a refusal after 5 s, and it would otherwise be `admitted` again.

A browser is still not refused. It could not read the reason, and may yet be joined by the denied user's successor.

**What is left.** A party that is denied after its edge has given it up is announced by nobody. The sidecar then stays `admitted`, as it does when the other party has only gone.

**Tests.** `a_call_whose_other_party_is_denied_stays_refused_until_it_is_tried_again`.
