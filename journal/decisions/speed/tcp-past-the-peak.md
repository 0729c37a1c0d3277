# TCP past the peak

Code: `daemon/tcp/inlet.rs`. It follows [the other ways in](the-other-ways-in.md). The machine was as in [what a TURN packet fetches](what-a-turn-packet-fetches.md), so single runs show only large differences.

## What a packet costs

`meshline bench relay turn webrtc --io sockets --media audio --last-mile tcp --calls 400`, on `f3b14ee3`. The lane and the connections' thread share a core.

| | µs for a packet through two relays | the thread: our code and Tokio's; writing; reading; the rest | the lane |
|---|---|---|---|
| TURN | 33 | 25%; 22%; 7%; 9% | 37% |
| ICE | 40 | 28%; 24%; 7%; 8% | 33% |

On UDP it is about 14. The thread needs twice the lane's time, so it is the first to lack it.

## Where it broke

| trial | `f3b14ee3` |
|---|---|
| 1,800 calls by TURN in 6 s | 251 were up at once, and all usable. A calm ramp gives as many, so that is the site's limit, and no collapse |
| `two-surge-turn-tcp` | every promise held |
| `one-double-turn-tcp`: the lane has twice its work | **it delivered 50%, with gaps of up to 4.8 s.** It never knew that it was behind |
| 700 calls with no admission, about twice what the core carries | **TURN lost 34%, and ICE 66%** |

The last two are [one bug](../../bugs/admission/bug-an-overload-on-tcp-was-not-seen.md). The lab has no party of ICE on TCP, so a rush of those was not run. TLS was run only below the peak.

## What was done

| change | by itself |
|---|---|
| Frames go to a lane in chunks, which it prefetches for. A frame allocates nothing, and a stream has one lock and two pointers fewer. Chunks that are left unread are the lane's backlog | At 250 calls, at once with `f3b14ee3`: 1.09 and 1.12 times the calls for each core by TURN, and 1.06 and 1.08 by ICE. Mixed calls on TLS by TURN: 1.06. `one-double-turn-tcp` delivered 76%, with gaps of up to 2.3 s. With 700 calls TURN lost 17% beside 34, **and ICE 70% beside 66** |
| The lag of the connections' thread is the lane's backlog too | With 700 calls, at once with the build above: TURN lost 1.5% beside 6.3, and ICE 34% beside 62 |

The first build also has TURN's cheaper packets and a quicker beat at light load, and the second the cheaper record of a stock party. Those were not taken out.

**The queue is deep only for media.** A lane can shed only what it sees waiting, so 16,384 packets may wait where 1,024 did. Anything else counts 16 times, so a flood of requests delays calls no longer than before.

**A lag counts only as far as the thread's frames explain it,** at 50 µs each, and only with chunks that are mostly of calls. Otherwise a starved thread with a few calls, or a stranger, would have the lane shed its calls on UDP.
A thread that is truly full of calls still has that effect, since the newest calls go first however they come.

| not built | why |
|---|---|
| waking the thread once for each turn of the lane | I took the lane's writes to an `eventfd` for the cost. The profile gives them under 2% of the lane |
| a task for each direction of a connection, or one writer for all | The thread's own code is some 25 cache misses, none over 2% but the task's own 8. Only a loop of our own over `epoll`, with one record for each connection, would be much cheaper |

## What is left

At twice its load a relay still loses a third of ICE's packets on TCP, and `one-double-turn-tcp` still breaks the first promise: under a tenth of the calls that it hit stayed usable.
A suspended call's frames must still be read, one system call each, and no filter in the kernel can drop from a stream.
