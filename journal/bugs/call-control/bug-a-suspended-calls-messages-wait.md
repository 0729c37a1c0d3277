# In a deep overload, a suspended call's messages wait up to 15 s

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** A lone relay gets a sixth of the time that it needs. Messages took up to 17 s, and all came once and in order.

**Cause.** By reading: every datagram that has waited 300 ms is dropped, control too.

**Tried.** Reading a suspended caller's datagrams however old they are. In the simulator, with 30 calls and three seeds, the slowest acknowledgement took 3.5 to 5.1 s, against 4.6 to 5.9 s. That is no cure, so it was not kept.
In such an overload callers send full headers, whose cleartext does not tell control from media, so both share one ration. A mark in the cleartext is untried.

**Test.** Expected to fail: `load/suspended_messages.py stall`, on three cores.
