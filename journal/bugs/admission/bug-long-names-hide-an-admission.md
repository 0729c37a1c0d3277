# With very long names of sites, parties are never told of their admission

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** With names of 240 letters the edges admit the call, and neither party hears of it. Names of 200 work on a path of three sites.

**Cause.** The status names the sites of both paths, and one that exceeds a datagram is dropped.

**Tried.** Nothing. A limit on new names must still let stored directories open.

**Test.** Expected to fail: `load/long_names.py sites`.
