# With a hook that takes over a second, a cut between siblings loses allocations

Status: partly mended.

**Found by** a tester of the fixes to floating addresses, on real processes.

**How it showed.** The two relays of a site could not reach each other for 6 s, while a new client allocated every 0.1 s. Afterwards, allocations that had been granted during the cut got 437 for a Refresh. Those from before it were kept.

| the hook takes | gone, of 65 |
|---|---|
| 0.6 s | 0 |
| 1.2 s | 24 |
| 2 s | 20 in both runs, and 20 with 0.3.0 |
| 4 s | 41 |
| 2 s, with no cut | 0 |

The manual allows a hook 30 s.

**Cause.** A holder waits about 1 s for a silent heir, whatever the hook takes (`Context::grace`). It then goes on alone, while the heir's hook still runs.
The heir begins a term when that has taken effect, and the old holder claims the address back. Both terms grant allocations, and when the cut heals one term's records are dropped.

**Fix.** An heir whose claim lands after its holder may have gone on is *on trial*. It carries the calls at once, but answers no request for 200 ms and one and a half times its hook's time, or the last that its holder reported if that is longer.
If the address is taken from it meanwhile, it does not claim it back, and gives way. A holder that takes its address back after it gave up a silent heir begins a later term, since that heir may have resumed the calls.
The trial ends early if the former holder yields, or has restarted. In a site of three, an heir also leaves when it hears that another has its place.

At first the heir went by its own hook alone. With a holder's hook two or four times slower, 29 histories of 80 lost grants. With the holder's reported time 4 did: after its defeat the heir began an empty term, and waited for that by its own hook too.
With the reported time for both, none does.

We did not make the holder wait for as long as a hook may take: each death of an heir would stop all answers for 30 s. Nor can the records be merged, since both terms may have granted one port.

**Cost.** After a crash behind a hook of 2 s, requests wait 3.2 s more than media. Hooks under 0.9 s, and ARP, pay nothing. A report has two more fields.

**What is left.** For one hook's time during such a cut, the heir carries only the calls that it knows, and may carry one that has since ended. A holder whose hook suddenly takes over one and a half times as long as both relays' last did can still lose its last grants.
Only a trial of the hook's whole 30 s would rule that out, and no request would be answered for so long after every crash.
An heir on trial gives its records up if a stray claim takes the address.

**Tests.** `a_cut_with_a_hook_of_seconds_loses_nothing_that_was_granted` in `core/floating/tests/histories/records.rs`, which held on 300 seeds with hooks of 0.8 to 5 s. `nor_does_one_where_the_holders_hook_is_much_slower_than_its_heirs`. Expected to fail: `known_issue_a_hook_that_slows_just_as_the_cut_begins_loses_grants`. Among the findings' cases: `heirs/late_hook.py`.
