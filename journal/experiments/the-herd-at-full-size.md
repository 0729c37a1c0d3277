# The herd at full size

## The question for more machines

**When a link under 40,000 real calls is halved, do 98% stay usable, and do under 1% move twice?**
[One machine of 32 cores could not tell](a-herd-on-real-processes.md): its rig fell behind at 20,000 calls, and its edges were not real relays. Real edges have been tried only with one lane at each end.
Here each end has eleven or more relays of three lanes, which must agree on one estimate and one threshold while the reroute loads them.

The callers and their edges need about 130 cores, so this takes about 29 machines of eight. Nine come first, to find what one machine can carry.
