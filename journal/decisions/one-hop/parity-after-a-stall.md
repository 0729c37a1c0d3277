# Parity after a stall

**The problem.** One run of `lossy-long-haul` in the lab lost 0.14%, where 0.1 is allowed: 3% for one second, after a stall. Parity stopped for a second
after any sign of congestion, and on that path nothing else can repair a loss.

**A wrong guess.** We took it that the trunk had mistaken the stall for a queue. In the simulator, in sixteen runs with stalls of relays, callers, networks and
everything, no trunk between relays did. The sign came from the gateway's own [line](../admission/pacing-onto-a-link.md): after a long stall of the network, the line stood
for 200 ms, so the gateway told its trunks to economise. In the run that we traced, it said so for 3 ms. The lab's run left too little to show that this was its cause too.

| option | why not, or why |
|---|---|
| ignore such signs after a stall | a gateway is not told that the network stalled; and while the line stands, parity really should give way |
| a short pause always | where parity is what overfills a link, it would do so again several times a second |
| **a pause of twice as long as the signs have lasted**, from 0.1 to 1 s | a sign within 3 s of the last is of the same spell, so congestion that comes back soon earns the whole second |

Only the last was built. It was measured against `8160d37` on that scenario at a third of its size, with stalls of each site's network.

| lost, % | seeds | before | after |
|---|---|---|---|
| up to 170 ms in every 4 s: median, worst | 101 to 112, not used before | 0.072, 0.142 | 0.040, 0.062 |
| the same: runs over 0.1 | | 5 of 12 | none |
| the same: worst | 1 to 8 | 0.296 | **0.137** |
| up to 200 ms in every 8 s: worst | 1 to 8 | 0.722 | **0.435** |

The least usable share went from 93 to 95% in the first set, and from 80 to 76% in the second. When the link really was congested, to 90, 75 or 50% for 10 s or to 50% for 0.3 s,
loss was the same or up to 0.05 points less, in all sixteen runs.
