# Detection time against false alarms

*Written between `8a79feb` and `7a8adcf`, with figures from working copies of that time.*

**The problem.** A gap is the hop's round trip, plus detection, plus 33 ms between video frames, and must stay under 200 ms. So each
millisecond of detection rules out a millisecond of hop. But a false alarm moves calls, and loss, bursts and a busy processor all make answers late.

**The options** are values of `Settings::margin`, the least lateness that counts. One trunk of 72 ms with audio only, in virtual time. The cut is of
the way out; "after bursts" cuts a link that had 5% loss in 15 ms bursts; "stalls" pauses the peer for up to 40 ms in every 100. For the lone call, the times
include the wait of up to 20 ms for its next packet. From `cargo run --release -p meshline-trunk --example trade_offs -- detection 3000`, a seed not used while tuning.

Median / worst ms from when an answer was due until Silent, of 20 cuts; then false alarms in
the first two minutes of each trouble, both ends together.

| calls | margin | clean | after bursts | 0.1% | 10% | 5% in bursts | 20 ms jitter | stalls |
|---|---|---|---|---|---|---|---|---|
| 40 | 5 | 12 / 12 | 136 / 138 | 0 | 0 | 6 | 1 | 1 |
| 40 | 10 | 17 / 17 | 136 / 138 | 0 | 0 | 2 | 0 | 1 |
| 40 | 25 | 32 / 32 | 136 / 138 | 0 | 0 | 1 | 0 | 0 |
| 40 | 50 | 57 / 57 | 136 / 138 | 0 | 0 | 0 | 0 | 0 |
| 40 | 100 | 107 / 107 | 136 / 138 | 0 | 0 | 0 | 0 | 0 |
| 1 | 5 | 65 / 93 | 152 / 171 | 0 | 0 | 2 | 0 | 1 |
| 1 | 10 | 67 / 93 | 152 / 171 | 0 | 0 | 1 | 0 | 1 |
| 1 | 25 | 73 / 93 | 152 / 171 | 0 | 0 | 1 | 0 | 1 |
| 1 | 50 | 82 / 93 | 152 / 171 | 0 | 0 | 1 | 0 | 0 |
| 1 | 100 | 117 / 126 | 152 / 171 | 0 | 0 | 1 | 0 | 0 |

A caller, after its edge died: 64 / 83 ms.

**The choice is 25 ms.** The table would allow 10, since the margin learns within an alarm or two. But it has no scheduler in it: a
real relay that is 10 ms late now and then would pay that alarm again each time the lesson had faded. Under 25 a thin trunk gains
little anyway, because it waits for three unanswered datagrams, not for the margin.

**The price of adapting** is the second column: a link that has been losing in bursts is found dead after 136 ms, too late to hide on a
long hop. With twice the worst lateness, fading at once, it was 115 ms, but one seed in four gave 3 alarms in 200 bursts.

**Wrong guesses.**
- That an answer's lateness is the peer's fault. When queues filled in both directions, answers sat behind the peer's own media, and were last
  in each batch, which is what a full queue drops: 6 alarms in 2 s. Sending long acknowledgements first left 2. Not counting an answer as late while
  older datagrams are still arriving left none. Widening the margin by the queue, tried first, changed nothing there.
- That any fresh acknowledgement ends a silence. One kept through the outage did, and the outage was then counted as loss.
- That a relay which is down should be dialled at once. After a 3 s pause the peer answered the hello first, a good session was thrown away, and
  the round trip read 972 ms. A restarted relay says so itself, so dialling on silence alone now waits 10 s.
- That two ends would settle by themselves on who probes. They locked step, at four datagrams a period instead of two.

**Later changes**, made when the stories were run on 20 seeds (`TRUNK_SEEDS=20`). The table above is from before them.
- One lost datagram on a thin trunk makes its answer a whole packet late, which widened the margin for seconds. It no longer counts. With this and the changes to
  repair, `many-failures.toml` (seeds 101 to 103, measured world) went from 98.7% to 99.1% usable when a link fails, and stayed at 99.5% when a relay does.
- An idle trunk wants four witnesses, not three, and a peer that has disowned the session gets half the margin. The three stories that failed on later seeds now pass.
- The 136 ms after bursts, and the three witnesses of a lone call, were left alone. Bursts of 15 ms on average reach 80 ms once in 200, so there is little to gain.
- When a burst took only the answers, the first to come again often followed other datagrams, and so was taken for one that was only late. That lesson is a short one, and
  the margin shrank between bursts. Now any gap since the last answer counts. Over two alarms in 200 bursts: 2 seeds of 100, where it was 6.
- An answer that was only late now widens the margin a step at a time, and for a second: see [pacing onto a link](../admission/pacing-onto-a-link.md).
