# A party that is away when its issuer is removed gets no mail

Status: open

**Found by** a tester, on real processes.

**How it showed.** A party joined a call and was killed, and three messages for it were acknowledged. The operator replaced the issuer and denied it, as the runbook says after a theft. The party returned with its state. In 30 s it got none of them, no error and no end, in two runs of two. After `deny --call` it got all three.

**Cause,** by reading. A relay opens a session for a former issuer's token only if a relay vouches for it (`ClientSession::greet`), and nobody does for this party.

**Test.** The case `operations/denied_issuer.py mail`.
