# Stalls and storms

**The problem.** At [the baseline](../../experiments/the-baseline.md), `single-failures.toml` passed in the simulator and failed three
times out of three on a quiet machine, with gaps of up to 834 ms in calls that no fault had touched.

**How we looked.** A lane now logs each time that it is over 20 ms late, with the processor time, page faults and
pre-emptions that the kernel counted meanwhile. Beside that, a real-time thread on each core watched for the whole
virtual machine being stopped. We ran the scenario three times at `73db48a`, each time as two labs side by side:

| longest gap, ms | run 1 | run 2 | run 3 |
|---|---|---|---|
| with huge pages | 2,198 (invalid) | 6,965 | 174 |
| without | 174 | 176 | 174 |

No core ever stopped for 20 ms. The two bad runs had different causes.

**Run 1 was memory.** Lanes spent 30 to 88 ms in the kernel over a handful of page faults, as calls ramped up on a
fresh machine. See [huge pages and stalls](huge-pages-and-stalls.md). That can't be the baseline's cause, since the
allocator that asks for them came later.

**Run 2 was logic.** No lane stalled. The emulator was late by at most 35 ms during the drain, and relays took that for
congestion on many links at once. Calls lost even their audio for seven seconds, and got it back when the links
stopped turning calls away. Congesting twelve links for 0.3 s did the same in the simulator, with a gap of 5.1 s.
A frame that is turned away and has no backup was sent round as *spare*, and a congested link drops spare frames.
One congested link never shows this, and a slow machine congests them all.

| every link of four sites at 80% for 0.4 s, six seeds | longest gap, ms |
|---|---|
| audio stays on the link, video goes round (`92f17a6`) | 900 to 4,714 |
| video goes round only by links that are not congested | 1,042 to 1,911 |
| video goes round only if it would be dropped anyway (`c5bb0a7`, chosen; measured with later changes) | 268 to 348 |

It is now a test. The baseline's logs were not kept, so we can't show that this was its cause too; its gaps did come
at the same drain.

**What failed.** Reporting no queue under 40 ms would ignore most slow threads. It also slows the answer to real
congestion: in `herd.toml` 10,185 packets were lost instead of 6,804, and the trunk's own tests of promptness failed.
A false alarm now costs a move and no media, so we kept the prompt one.

**Wrong guesses.** A forwarding loop at the drain, a lane blocked by its log, and the host taking cores away.

Stalls on links that are nearly full are in [pacing onto a link](../admission/pacing-onto-a-link.md).

## Short of processor time

200 calls on 18 relays, all confined to two cores with busy loops, on a machine that was busy besides. The lab's own
threads had real-time priority, and every run was valid. One run each, on nearby commits:

| busy loops | longest stall | trunks found silent | notices of "down" | links shed | packets lost | usable |
|---|---|---|---|---|---|---|
| 4 | 137 ms | 38 | 0 | 0 | 0 | 100% |
| 8 | 242 ms | 93 | 0 | 0 | 15 | 95% |
| 12 | 526 ms | 572 | 0 | 0 | 78,892 | 7% |
| 24 | 2,800 ms | 173 | 83 | 0 | 311,121 | 2.5% |

Suspicion stays local and is withdrawn, while the relays get enough time for their calls. With 12 loops they don't,
and calls suffer; bytes sent for each one delivered rose from 4.4 to 5.7, and loss ended within a second of the loops.
Nothing refused calls for want of processor time then; [now a relay does](../admission/refusing-for-want-of-processor-time.md),
and one that [falls behind](../admission/a-relay-that-falls-behind.md) all the same drops video.

That run also delivered four packets late, at up to 405 ms.
It led to [dating from end to end](../one-hop/dating-from-end-to-end.md). The likely cause is a caller's new session
with a starved edge, whose wait to be read hides in the clock offset. We tried doubting every access trunk whose early delays
wander. It did not pass a story written for the case, and it made ages too old after a pause in the handshake.

## A packet that was never sent

A test of stalls on full links began to fail when an unrelated change moved its dice. On 48 seeds, 12 then lost a packet or moved calls, so it had been passing by luck.
We first blamed the sign of congestion, which in those runs always came while a gateway was working off a backlog; a mild one must now come twice then. That left six.
Five of them lost one packet of video. When a trunk fell silent, its owner took back the bundle that had not yet left, and replayed it as a spare frame, which a full link may drop.
That bundle now leaves as well. None of the 48 then lost a packet or moved a call.
