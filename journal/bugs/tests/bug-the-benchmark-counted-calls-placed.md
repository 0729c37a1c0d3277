# The relay benchmark counted calls that were placed, not packets that arrived

Status: mended

**Found by** comparing a row's calls with its packets.

**How it showed.** One climb accepted 2,083 calls that delivered 122,589 packets a second, and not 208,300, as losing nothing. It printed 2.13 times coturn. By packets the best step was 1.52.

**Cause.** A generator that is late makes up for one frame's time and leaves the rest out. Loss was counted among the packets that were sent, and a generator counted as late only from 50 ms.
So one whose rounds took 20 to 50 ms sent as little as 40% of the audio, and passed.

**Fix.** Each reading knows how many packets its calls should send. Calls for each core count only those that arrived, and a step counts only if 99% were sent. A row ends in `+` if the generator gave out first.
The test `calls_count_only_by_the_packets_that_were_delivered` has a generator with rounds of 40 ms.

**Earlier figures** against coturn may be too high for this reason. They were also taken over loopback, where [each sender pays for its receiver](../../decisions/speed/a-fair-rig-over-veth.md).
