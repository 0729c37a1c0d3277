# The fleet on hosts that fit

[No earlier run of the whole fleet was valid](the-whole-fleet-on-separate-machines.md), and [1,000 relays with calls fill 32 cores](a-thousand-relays-on-one-machine.md#with-calls).

## The questions for more machines

1. **What does one site cost on a virtual machine whose traffic crosses a tunnel, and how long do such machines stall?** One machine has neither the tunnels nor the other hypervisors. Five hosts can answer this.
2. **When 2,100 relays have the cores that they need, do 99% of the calls hit by each fault stay usable, and do the promises hold?** That takes 35 hosts.
3. **Does anything that grows with the number of sites break at 8,400?** That takes 140, and is worth asking only after the second.

Five and ten hosts answered the first: a host of eight cores carries a site of 60 with a few hundred parties, and not with 800. So the second is asked with fewer calls first, and then with more.

With 35 hosts the runs were valid, but the hosts were still 50 to 85% busy, and calls failed where a hypervisor held one back. So the second question needs the same relays and calls on four times the hosts. Those also answer the third.

At 8,400 relays half of the sites latched into a storm of probes. Whether its cure holds there is a question for 140 hosts again.
