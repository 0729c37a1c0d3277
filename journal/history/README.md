# History

- [A cell in detail](a-cell-in-detail.md)
- [Benchmarks until 0.3.0](benchmarks-until-0-3-0.md)
- [Benchmarks until `61ee3f41`](benchmarks-until-61ee3f41.md)
- [The rules of call control, as the manual had them at `61ee3f41`](call-control-at-61ee3f41.md)
- [Call control and its clients, with every rare case](call-control-in-full.md)
- [The changelog in full, from 0.2.0 until shortly before 0.3.0](changes-until-0-3-0.md)
- [The changelog, as it stood at `61ee3f41`](changes-until-61ee3f41.md)
- [The lab's results until `61ee3f41`](lab-results-until-61ee3f41.md)
- [Large simulations until `61ee3f41`](large-simulations-until-61ee3f41.md)
- [One hop's rules in full](one-hop-rules-in-full.md)
- [Operating a fleet, with every rare case](operating-in-full.md)
- [Paths and hops, with their finer rules](paths-and-hops-in-full.md)
- [Routing and congestion, with every rare condition](routing-and-congestion-in-full.md)
- [Runs on separate machines until `61ee3f41`](separate-machines-until-61ee3f41.md)
- [Stock clients, with every rare case](stock-clients-in-full.md)
- [Sweeps until `61ee3f41`](sweeps-until-61ee3f41.md)
- [Overload and takeovers, with their finer rules](takeovers-in-full.md)
- [The design, with its finer rules](the-design-in-full.md)
- [The directory in detail, as of `61ee3f41`](the-directory-in-detail.md)
- [The judge's finer rules](the-judges-finer-rules.md)
- [The lab beside the simulator, before `61ee3f41`](the-lab-beside-the-simulator.md)
- [The outside check until `61ee3f41`](the-outside-check-until-61ee3f41.md)
- [The README's results and limits, as they stood at `61ee3f41`](the-readmes-results-at-61ee3f41.md)
- [The runbook's rare cases](the-runbooks-rare-cases.md)
- [The simulator and the lab, with their finer rules](the-test-rigs-in-full.md)
- [What the check from outside still breaks, beyond the other known issues](what-the-outside-check-broke.md)

<!-- Written by scripts/journal_index.py. -->
