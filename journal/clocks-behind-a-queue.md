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

**What is still not proved.** A caller has no memory, nor have two relays that have both just started; there the guess stands alone. A queue that stands one way for
over ten minutes outlasts the memory, which has to fade because paths change. [Dating from end to end](dating-from-end-to-end.md) later took
most of the weight off these guesses.

**The same memory finds congestion.** A session that loses packets, and whose round trip is a full queue longer than the shortest, reports it, but only twice, since a longer, lossy path looks the same.
A trunk that has a narrow link to itself needs no memory: its datagrams arrive at one steady rate however they are sent (`measure/overflow.rs`). That cured a caller who was never
told that its video did not fit.
