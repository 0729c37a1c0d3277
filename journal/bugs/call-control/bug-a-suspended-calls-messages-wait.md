# In a deep overload, a suspended call's messages wait up to 15 s

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** A lone relay gets a sixth of the time that it needs. Messages took up to 17 s, and all came once and in order.

**Cause.** Suspended callers kept sending media, so the relay stayed swamped and dropped most of its input unread, messages too.
An edge said "suspended" only for 80 ms after each datagram that it read. Anything that it sent later, such as a message or a status, said only "overloaded", and the caller sent media again. So it did whenever the edge was silent. And its probes used up the one datagram in 150 ms that the edge read.

**Fix.** The edge says so until it says the opposite. A caller keeps to that last word through a silence. What a suspended caller sends beside probes has a ration of its own, and is read however old it is.

| slowest acknowledgement in the simulator, with 30 calls and three seeds | s |
|---|---|
| before | 5.9 to 9.9 |
| with only the edge's lasting word | 6.8 to 8.3 |
| with only the other two changes | 6.0 to 16.8 |
| with all three | 2.7 to 3.0 |

**Cost.** If an edge dies while it has a caller suspended, what that caller says before it moves is not replayed. Messages still take seconds while most calls are suspended.

**Tests.** `messages_flow_while_most_calls_are_suspended` (simulator), and the case `load/suspended_messages.py stall`, on three cores.
