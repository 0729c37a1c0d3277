# Behind a deep queue, audio stopped for as long as the link was narrow

Status: partly mended

**How it showed.** The only link between two sites fell to 0.3 Mbit/s behind a queue of 2 s. One video call's audio, which fitted three times over, stopped for all 40 s of the fault.
Ten audio calls on a link at 40% of their load were silent for 3.7 s.

**Cause.** Only the estimator could slow a gateway, and its feedback came through both queues, at a fraction of the pace. Meanwhile the trunks looked silent, so replays and probes raised the load,
and the link was reported down, so no sender was told to send less. Acknowledgements and probes pass no shaper, and kept the queue full by themselves.

**Fix.** [The brake](../docs/congestion.md#the-brake). A trunk that sees the delay rise quickly, in either direction, makes its gateway send very little until the queue has drained.
It needs a delay that keeps rising, so a stall, a cut in one direction or a longer path does not set it off.

The call of the first case now has a gap of 1.1 to 2.6 s, on eight seeds, and then flows. At 0.5 Mbit/s one seed of eight has a gap of over a second.
A caller also leaves its site's only relay as soon as that owns up to heavy loss: it had waited for siblings that did not exist, and a pinned world's video stopped for 1.2 s meanwhile.

**What it cost.** Most audio is dropped for a round trip or more after a quick fall, even if the queue then proves shallow, or is only in the other direction. Each trunk over a link keeps about 150 bytes more.

**Test.** `a_deep_queue_is_drained_before_the_estimator_has_heard_of_it` in `sim/tests/recovery`. Of 64 worlds with one link that falls to between a seventh and 90% of its load, 27 broke promise 1 before, and 9 after. Other changes came between the two runs.

**What is left.** Each has a test there that is expected to fail.

| when | gap | why |
|---|---|---|
| the link falls to about a third of its load or less, behind a deep queue | mostly 1.0 to 1.5 s, and up to 2.6 s; 2.2 s once on real processes | The brake acts about 150 ms after the fall. At a seventh, that has queued a second already, and nothing can take it back. A relay can't know sooner than one way's delay and two or three datagrams. The longer gaps have another cause, not traced: the link stays full for 2 s in spite of the brake |
| about 100 kbit/s are left between sites with four gateways each | the whole fault | Sixteen trunks' acknowledgements and probes fill it, even at the brake's spacing. They would have to share one budget for the link, or idle trunks stop altogether |
| the link's buffer holds only one packet of audio | 1.5 to 3.5 s for some streams | Not traced. Probably every bundle of two packets is dropped, and the same streams always share one |
