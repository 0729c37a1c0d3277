# Counting the kernel's receiving

Code: `daemon/lanes/{receiving,busy}.rs`. It follows [admitting against the burst](admitting-against-the-burst.md).

## The problem

A lane's `busy` was its own thread's time. But the kernel receives in interrupts and threads of its own, mostly while the lane sleeps.
A tester saw lanes report 42% on a core that was 52% used, and with video 29% on 41%. A site of two refuses calls at 44% so that a survivor fits in 90%. With a quarter more uncounted, it would need over 100%.

## The options

| option | |
|---|---|
| a fixed factor | it is 1.3 for audio and 1.6 on AF_XDP, and 1 where other cores receive |
| the `irq` and `softirq` columns of `/proc/stat` | kernels without `IRQ_TIME_ACCOUNTING` only sample them, and NAPI threads are in neither |
| the NAPI threads' own time | most hosts have none, and a container can't see them |
| all the time for which the lane's core is not idle | a build beside it, even at idle priority, would make an empty relay refuse calls. On such a core it read 70%, where the relay and its receiving took 40 to 47 |
| **that, less programs' own code and the relay's system calls** | what is left is the kernel's other work on that core |

The relay does not pin its lanes, so the rule is for any set of cores: lanes that may use the same ones share that work, after each core that has no lane has taken a core's worth.
One task reads `/proc` once a second. The result is a share of the lane's own time, smoothed over a few seconds, so it follows a surge at once. It is at most 1, which bounds the harm of another program's system calls.

## Against the core's idle time

`bench relay webrtc` over veth, on AMD EPYC, two runs each. The cells are what the lane says, and the share of the same 4 s for which its core was not idle, in percent.

| | before | now |
|---|---|---|
| 500 audio calls | 42 of 55; 49 of 62 | 52 of 52; 57 of 60 |
| 200 video calls | 31 of 46; 34 of 48 | 42 of 42; 51 of 51 |
| 400 mixed calls, on AF_XDP | 26 of 41; 27 of 43 | 43 of 45; 47 of 47 |

## What it costs

Calls admitted in `bench peak two-crash-webrtc-video`, by one build with the share and without it. The four ran at once on eight cores each, and changed places between the three runs.

| | without | with | usable of those hit, %: without; with |
|---|---|---|---|
| sockets | 456, 516, 518 | 440, 492, 498 | 98.6, 98.5, 97.6; 100, 98.7, 97.6 |
| AF_XDP | 503, 509, 527 | 496, 453, 455 | 83, 98.3, 99.2; 98.3, 98.7, 97.9 |

That is 4% on sockets, and 1 to 14% on AF_XDP. **It understates the cost on a real host,** since on the lab's loopback a sender does its receiver's work.
Where a lane's core receives for it, the first table says to expect about a fifth fewer audio calls, three tenths fewer with video, and over a third fewer on AF_XDP. That is arithmetic, and was not run.
Those calls were never safe: their time was the reserve for a failure.

## What is left

- Lanes that roam over several cores were tested only on made-up readings. Work that falls on one of those cores is spread over all their lanes.
- A quota of processor time in a cgroup is not seen, nor is anything where `/proc/stat` is hidden. The figure is then as before.
