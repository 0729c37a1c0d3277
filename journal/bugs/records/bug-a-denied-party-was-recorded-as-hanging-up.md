# A denied party was recorded as having hung up

Status: open

**Found by** a tester, on real processes.

**How it showed.** Six live calls were denied, by name or by their issuer. Nobody hung up, but the records said `hung-up` for 4 to 6 of the 12 parties, in three runs of three.

**Test.** The case `operations/denied_issuer.py record`.
