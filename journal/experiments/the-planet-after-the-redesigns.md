# The planet after the redesigns

The large simulations had [last run](../history/large-simulations-until-61ee3f41.md) before overload, forwarding and membership were redesigned. Each of these ran once, with round trips measured by WonderNetwork.
They use [the model's prices](../../docs/test/scale.md#what-things-cost), which were not fitted again. Real edges now take 6.0 µs for audio and 8.6 for video on sockets, and 3.8 and 7.2 with AF_XDP, where the model has 5.8 and 7.3.

## The planet

`sim-planet.toml` at `5a0c875b` met all 14 expectations, and kept all four promises. Of 3,824,446 calls none was refused or dropped, and 453 were unanswered at the end. Of 12,250 measured, 99.94% were usable.

| fault | calls hit | usable | gap p50 / p99 / max, ms | before |
|---|---|---|---|---|
| the busiest transit relay dies | 24,620 | 100% | 62 / 162 / 172 | 100%; 188 |
| the busiest edge dies | 7,111 | 100% | 88 / 161 / 191 | 100%; 188 |
| the busiest link is cut | 52,165 | 100% | 77 / 98 / 111 | 100%; 138 |
| Frankfurt goes dark | 36,294 | 95.6% | 98 / 273 / 311 | 96.0%; 255 |

The outage used to be followed by 3,184 refusals. It now hits a third as many calls, so the two shares are not of the same calls.
The run took 28,400 core-seconds, against 23,000. A profile of its ramp is flat, with no function over 4%.

## A surge

`sim-planet-surge.toml` adds 250,000 calls in five seconds, on top of the usual 17,000 a second. With the code of `2cf4a198` none was refused or dropped, and 3,244,910 were up at once.
One measured call of 10,174 was unusable, from Manila to Cape Town, for one packet that took 300 ms. The longest gap was 122 ms, and set-up took 224 ms at the median and 708 at p99.

The scenario as it ran also expected promises 1 and 4 to be `held`. With no fault and no shortage the judge says `not exercised`, so it now expects no refusal in their place.

## The herd

`sim-herd.toml` at `ce2f9793` **broke promise 4** 14 times, and met its other nine expectations. The breaches that we saw were about two seconds after the second cut. They were not traced.
