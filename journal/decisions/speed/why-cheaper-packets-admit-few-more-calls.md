# Why cheaper packets admit few more calls

**The problem.** The aims were 1.2 times 0.3.0's calls in a site of two, and a packet at 1.35 times its roofline. [The runs](../../experiments/cheaper-packets-beside-0-3-0.md) gave 0.94 to 1.07, and 1.60 where 0.3.0 has 1.84.

| what stands in the way | the measurement |
|---|---|
| The kernel's price for each datagram | It is 62% of [a TURN lane](what-a-turn-packet-fetches.md). [Nothing that needs no privileges](the-kernels-part-of-a-packet.md) saved over 5% |
| The first touch of each party's memory | Fewer instructions [gained nothing by themselves](a-steady-packet-by-ice.md). Huge pages gave 3%, and [stall](huge-pages-and-stalls.md) |
| The switch and the trunks are small already | They are [about 6% of an edge](a-turns-bundles-as-one-run.md) |
| Slack | The busiest lane of two sites of eight is 63% busy, and was 76%. That alone is 0.83 times the calls, and they came to 0.95 |
| What a survivor inherits | [Booking less](../admission/what-a-survivor-is-measured-to-inherit.md) admitted 8% more, and one run of two then kept 78% on a slowed core |

**Not explained.** Sites of two had the slack before, and yet the library's row admitted 0.94 times the calls, and WebRTC's 1.02. WebRTC video also kept 97% of the calls hit, where `e4ff5e78` kept 98.3 to 99 on another host.
[The shorter beat](delay-only-where-it-buys-calls.md) is the first suspect, since it costs time at part load. The next step is to run those rows in turn with and without it, and then with [the packed bundles](a-turns-bundles-as-one-run.md).

**Not tried.** Profile-guided optimisation, fat LTO, and one copy of the rules that TURN and ICE both have.
