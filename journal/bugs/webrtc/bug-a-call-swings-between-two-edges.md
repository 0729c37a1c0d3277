# A WebRTC call swings between two edges

Status: open.

**Found by** a tester of failures at peak load, in 0.3.0. [The report](../../experiments/failures-at-peak-load-traced.md) has the method.

With floating addresses, a call that begins just as a relay dies or pauses can be admitted both at the heir and at the next site, under two incarnations. Its party then changes edge about 15 times a second, for as long as I watched.
100 calls changed path 673 and 770 times in 7 s, and one of them 118 times. It needs no load. At peak it cost video and broke promise 4. Without floating addresses no call moved more than twice.
**It is not traced.** The case's scenario shows it in the simulator too. Begin at `on_lead` and `rival` in `ice/election`.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `peak/at_peak.py two_edges`.
