# Clocks behind a queue

*Written between `27e4012` and `a017ad3`, with figures from working copies of that time.*

**The problem.** A hop's clock offset takes the least delay each way to be equal. A session that begins while a queue stands one way only is wrong by half
of that queue, 50 ms, and the sweep delivered packets at up to 435 ms. The same comes of a path that grows slow between a hello and its answer.

**The options.** The first three were reasoned about and not built.

| option | why, or why not |
|---|---|
| assume nothing: charge each hop its whole round trip | sound, but drops everything on a path of over 196 ms |
| drop at 350 ms | covers one queue, but silences a path of 360 ms, which must still carry media |
| an end-to-end bound at the receiving caller | rests on the same assumption, over a path that changes |
| doubt a session that shows loss or wandering delay | was already there; it is a guess, and made every lossy hop err old by 50 ms for ever |
| remember the path | chosen, with the guess kept behind it |

Relays now tell each other, in the handshake, the shortest round trip that any of their sessions has known between the two sites. Whatever a new session
measures beyond that is taken for a queue on the way in. A way out that suddenly looks quicker is believed only in two rounds running. And loss counts as a sign only
where it exceeds the other direction's, on a round trip with room for a full queue.

The stories restart a relay behind 50 to 200 ms of one-way delay with no loss, and slow a path at each point of a handshake; on 20 seeds no age was told more than 3.5 ms too
low. With 2% lost both ways, ages are true within 2 ms after 8 s.

**What is still not proved.** A caller has no memory, nor have two relays that have both just started; there the guess stands alone.
[Dating from end to end](dating-from-end-to-end.md) later took
most of the weight off these guesses.

**The same memory finds congestion.** A session that loses packets, and whose round trip is a full queue longer than the shortest, reports it, but only twice, since a longer, lossy path looks the same.
A trunk that has a narrow link to itself needs no memory: its datagrams arrive at one steady rate however they are sent (`measure/overflow.rs`). That cured a caller who was never
told that its video did not fit.

## A queue that outlasts the drift

The least delays creep up by 100 ppm, to follow the crystals, so in time they climb any queue that stands. Half of what the round trip then gained was doubted,
but the memory of the shortest faded by 25 ppm, because paths change. That left ages too low by 12.5 ppm of the time: a millisecond in 80 s. The hop went on
vouching, and receivers followed it, since their calms agreed. It was found by reading, since no sweep lasts so long. With 100 ms more on one caller's uplink,
packets of 401 ms were delivered from the 164th second on (`a_queue_that_never_drains_makes_no_late_packet_seem_in_time`). The doubt was also capped at 100 ms,
and waived beyond 200, so a longer one-way delay was half hidden from any session that began in it.

| option | why, or why not |
|---|---|
| stop vouching while the delay is up | spares only calls that have had no calm. The late packets above were in one that had |
| fade more slowly | the same fault, later |
| measure which way grew, at the step, and take that as the new path | exact for routes that change, but it misses two ways that slowly change in opposite directions, and each step adds its jitter. Not built |
| **never forget, and never cap: the way out is at most half of the shortest round trip** | chosen. It is a bound, and it is less code |

Ages are now never 1 ms too low in 110 minutes behind 30 to 450 ms, with 80 ppm of drift either way and a restart near the end.
**The price** is that a way *out* that has grown makes ages too high, by 6 ms more each minute until that is all of its growth. It was 5.25 ms, for some hours.
An older test allowed 3 ms in 30 s, which is just what the crystals can drift, so no sound clock could pass it; it now allows that drift and 0.25 ms, and on the delayed way only the 0.25.
A round trip is handed down to new sessions for a day, so a route that has changed for good is forgiven at the next restart after that.
