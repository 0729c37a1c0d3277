# Resend, parity, or both

*Written between `8a79feb` and `27e4012`, with figures from working copies of that time.*

**The problem.** A call bears 1% loss, and needs 99% of its packets within 300 ms. A resend costs only what was
lost, but takes a round trip; parity costs bytes whether or not anything is lost. The `off` column shows what doing nothing gives.

**The options** are the four values of `Repair`, all of which were a setting until `6a4c57e6`. One trunk in virtual time, with 2 ms of jitter
and 10 ms of access on either side; bursts last 15 ms on average; video has key frames. Each cell is one run: 15 s of the busy
trunk, or 10 minutes of the lone call. From `cargo run --release -p meshline-trunk --example trade_offs -- repair 3000`,
a seed that was not used while tuning.

150 calls, 37 with video. Lost % / p99 ms / bytes for each byte of payload.

| round trip | loss | off | resend | FEC | mixed |
|---|---|---|---|---|---|
| 20 | 0.1% | 0.116 / 33 / 1.13 | 0.000 / 33 / 1.14 | 0.110 / 32 / 1.14 | 0.000 / 33 / 1.14 |
| 20 | 1% | 1.004 / 33 / 1.14 | 0.000 / 55 / 1.15 | 0.020 / 33 / 1.24 | 0.000 / 55 / 1.15 |
| 20 | 5% | 5.103 / 33 / 1.14 | 0.000 / 58 / 1.20 | 0.019 / 69 / 1.41 | 0.000 / 58 / 1.20 |
| 20 | 10% | 9.869 / 33 / 1.15 | 0.000 / 62 / 1.27 | 0.035 / 74 / 1.58 | 0.000 / 62 / 1.27 |
| 20 | 20% | 20.171 / 33 / 1.16 | 0.000 / 88 / 1.43 | 0.403 / 77 / 1.78 | 0.000 / 88 / 1.43 |
| 20 | 5% in bursts | 4.294 / 33 / 1.13 | 0.000 / 81 / 1.20 | 2.294 / 125 / 1.30 | 0.000 / 81 / 1.20 |
| 72 | 0.1% | 0.108 / 59 / 1.13 | 0.000 / 59 / 1.14 | 0.108 / 59 / 1.14 | 0.000 / 59 / 1.14 |
| 72 | 1% | 1.007 / 59 / 1.14 | 0.000 / 59 / 1.15 | 0.016 / 62 / 1.24 | 0.000 / 133 / 1.15 |
| 72 | 5% | 5.173 / 59 / 1.14 | 0.000 / 136 / 1.20 | 0.030 / 95 / 1.41 | 0.000 / 136 / 1.20 |
| 72 | 10% | 9.936 / 58 / 1.15 | 0.004 / 142 / 1.27 | 0.030 / 99 / 1.58 | 0.000 / 141 / 1.27 |
| 72 | 20% | 20.020 / 59 / 1.16 | 0.041 / 217 / 1.44 | 0.459 / 103 / 1.78 | 0.018 / 213 / 1.78 |
| 72 | 5% in bursts | 4.181 / 59 / 1.13 | 0.000 / 167 / 1.20 | 2.958 / 126 / 1.35 | 0.000 / 164 / 1.20 |
| 145 | 0.1% | 0.090 / 95 / 1.13 | 0.000 / 95 / 1.14 | 0.096 / 95 / 1.14 | 0.000 / 95 / 1.14 |
| 145 | 1% | 1.000 / 95 / 1.14 | 0.000 / 95 / 1.15 | 0.020 / 95 / 1.24 | 0.000 / 242 / 1.15 |
| 145 | 5% | 5.071 / 95 / 1.14 | 0.013 / 246 / 1.20 | 0.018 / 132 / 1.41 | 0.000 / 137 / 1.36 |
| 145 | 10% | 9.938 / 95 / 1.15 | 0.101 / 248 / 1.27 | 0.025 / 136 / 1.58 | 0.003 / 139 / 1.59 |
| 145 | 20% | 19.879 / 95 / 1.16 | 1.000 / 397 / 1.43 | 0.547 / 139 / 1.78 | 0.355 / 394 / 1.78 |
| 145 | 5% in bursts | 5.192 / 95 / 1.13 | 0.003 / 262 / 1.19 | 3.353 / 163 / 1.39 | 0.398 / 255 / 1.34 |
| 290 | 0.1% | 0.090 / 167 / 1.13 | 0.090 / 167 / 1.13 | 0.099 / 168 / 1.14 | 0.099 / 168 / 1.14 |
| 290 | 1% | 1.010 / 168 / 1.14 | 1.010 / 168 / 1.14 | 0.009 / 168 / 1.25 | 0.009 / 168 / 1.25 |
| 290 | 5% | 5.001 / 168 / 1.14 | 5.001 / 168 / 1.14 | 0.018 / 204 / 1.41 | 0.018 / 204 / 1.41 |
| 290 | 10% | 9.953 / 168 / 1.15 | 9.953 / 168 / 1.15 | 0.081 / 209 / 1.57 | 0.081 / 209 / 1.57 |
| 290 | 20% | 19.952 / 168 / 1.16 | 19.952 / 168 / 1.16 | 0.718 / 212 / 1.77 | 0.718 / 212 / 1.77 |
| 290 | 5% in bursts | 5.528 / 168 / 1.13 | 5.528 / 168 / 1.13 | 2.872 / 203 / 1.35 | 2.872 / 203 / 1.35 |

1 calls, 0 with video. Lost % / p99 ms / bytes for each byte of payload.

| round trip | loss | off | resend | FEC | mixed |
|---|---|---|---|---|---|
| 20 | 0.1% | 0.112 / 32 / 2.48 | 0.000 / 32 / 2.49 | 0.087 / 32 / 2.56 | 0.000 / 32 / 2.49 |
| 20 | 1% | 0.962 / 32 / 2.50 | 0.000 / 32 / 2.53 | 0.030 / 32 / 3.75 | 0.000 / 32 / 2.53 |
| 20 | 5% | 5.097 / 32 / 2.52 | 0.000 / 64 / 2.75 | 0.020 / 77 / 4.94 | 0.000 / 64 / 2.75 |
| 20 | 10% | 10.098 / 32 / 2.53 | 0.000 / 65 / 3.01 | 0.080 / 77 / 4.99 | 0.000 / 65 / 3.01 |
| 20 | 20% | 20.155 / 32 / 2.52 | 0.000 / 98 / 3.57 | 1.185 / 81 / 4.99 | 0.000 / 98 / 3.57 |
| 20 | 5% in bursts | 4.983 / 32 / 2.50 | 0.000 / 65 / 2.76 | 1.265 / 77 / 4.75 | 0.000 / 65 / 2.76 |
| 72 | 0.1% | 0.115 / 58 / 2.79 | 0.000 / 58 / 2.79 | 0.092 / 58 / 2.87 | 0.000 / 58 / 2.79 |
| 72 | 1% | 1.013 / 58 / 2.79 | 0.000 / 58 / 2.83 | 0.028 / 63 / 3.98 | 0.000 / 58 / 2.83 |
| 72 | 5% | 4.913 / 58 / 2.81 | 0.000 / 141 / 3.00 | 0.007 / 103 / 5.15 | 0.000 / 141 / 3.00 |
| 72 | 10% | 9.997 / 58 / 2.82 | 0.003 / 143 / 3.22 | 0.090 / 103 / 5.19 | 0.002 / 221 / 3.22 |
| 72 | 20% | 20.162 / 58 / 2.80 | 0.028 / 227 / 3.72 | 1.150 / 107 / 5.18 | 0.007 / 143 / 5.25 |
| 72 | 5% in bursts | 4.913 / 58 / 2.78 | 0.000 / 141 / 2.99 | 1.310 / 103 / 4.92 | 0.000 / 141 / 2.99 |
| 145 | 0.1% | 0.090 / 94 / 2.80 | 0.000 / 94 / 2.80 | 0.090 / 94 / 2.87 | 0.000 / 94 / 2.80 |
| 145 | 1% | 0.982 / 94 / 2.81 | 0.015 / 248 / 2.84 | 0.038 / 101 / 3.98 | 0.020 / 94 / 2.87 |
| 145 | 5% | 4.993 / 94 / 2.83 | 0.250 / 250 / 3.01 | 0.013 / 139 / 5.16 | 0.012 / 142 / 4.35 |
| 145 | 10% | 9.817 / 94 / 2.84 | 1.047 / 250 / 3.20 | 0.070 / 140 / 5.20 | 0.015 / 142 / 5.45 |
| 145 | 20% | 20.150 / 94 / 2.81 | 4.107 / 251 / 3.56 | 1.225 / 143 / 5.19 | 0.215 / 147 / 5.88 |
| 145 | 5% in bursts | 4.895 / 94 / 2.79 | 0.200 / 250 / 2.99 | 1.228 / 139 / 4.92 | 0.085 / 251 / 4.16 |
| 290 | 0.1% | 0.098 / 167 / 2.35 | 0.098 / 167 / 2.35 | 0.085 / 167 / 2.44 | 0.085 / 167 / 2.44 |
| 290 | 1% | 0.963 / 167 / 2.35 | 0.963 / 167 / 2.35 | 0.015 / 173 / 3.66 | 0.015 / 173 / 3.66 |
| 290 | 5% | 4.995 / 167 / 2.37 | 4.995 / 167 / 2.37 | 0.007 / 211 / 4.85 | 0.007 / 211 / 4.85 |
| 290 | 10% | 9.965 / 167 / 2.38 | 9.965 / 167 / 2.38 | 0.078 / 212 / 4.89 | 0.078 / 212 / 4.89 |
| 290 | 20% | 19.873 / 167 / 2.39 | 19.873 / 167 / 2.39 | 1.267 / 216 / 4.88 | 1.267 / 216 / 4.88 |
| 290 | 5% in bursts | 4.912 / 167 / 2.35 | 4.912 / 167 / 2.35 | 1.158 / 212 / 4.59 | 1.158 / 212 / 4.59 |

**The choice is the mix.** For each bundle it counts the resends that would still be in time, and asks parity only for the
rest. Up to 72 ms and 10% it is resend alone, at 1.27 where parity costs 1.58. At 290 ms it is parity alone, since nothing else works. At
145 ms it beats both on independent loss. At 0.1% it costs about 1% on a busy trunk, and up to 4% for a lone call on a long hop.

**What it does not do.**
- Parity was poor against bursts when these tables were made, and left about 3% of 5% on a busy trunk. [That has been bettered](parity-against-bursts.md).
- At 145 ms with bursts, the mix is no surer than resend alone, and costs more. Few bursts fall in 15 s, so those cells are noisy:
  on three seeds resend alone lost 0.086, 0.464 and 0.003%, and the mix 0.274, 0.117 and 0.398%. (The first was before resends got first call on the budget.)
- At 20% the budget (55% of fresh bytes) runs out, and loss on a long hop is several tenths of a percent.
- A lone call on a lossy long hop doubles its bytes, since its blocks hold three packets.

**What went wrong on the way.**
- The first run lost 6.6% at 10% loss with resends on. A long acknowledgement was sent just ahead of a bundle that had already been given its number, so
  the receiver took the bundle for a repeat. It showed as 1,237 redundant bundles in the counters.
- Loss was first measured as the gap between the newest number and the count received. With 5 ms of jitter a key frame overtakes itself,
  which looked like loss and turned parity on for a clean link (1.167 against 1.134). Each slot now discounts what may only be late.
- A new trunk first assumed little loss after a few clean probes, and lost 0.107% of its first five seconds at 5%. It now
  starts from a belief in 5% that fades as datagrams are counted.
