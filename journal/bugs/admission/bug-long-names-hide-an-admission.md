# With very long names of sites, parties are never told of their admission

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** With names of 240 letters the edges admit the call, and neither party hears of it. Names of 200 work on a path of three sites.

**Cause.** The status names the sites of both paths, and one that exceeds a datagram is dropped.

**Fix.** If the names on a path take over 280 bytes, the status cuts each short (`CallLeg::news`). They are only for display. A limit in the directory would have kept stored ones from opening.

**Tests.** `parties_hear_of_their_admission_however_long_the_names_of_sites` (relay stories), and the case `load/long_names.py sites`.
