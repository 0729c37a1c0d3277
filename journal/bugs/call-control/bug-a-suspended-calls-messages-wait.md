# In a deep overload, a suspended call's messages wait up to 15 s

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** A lone relay gets a sixth of the time that it needs. Messages took up to 17 s, and all came once and in order.

**Cause.** By reading: every datagram that has waited 300 ms is dropped, control too.

**Tried.** Nothing. That limit could apply only to media.

**Test.** Expected to fail: `load/suspended_messages.py stall`, on three cores.
