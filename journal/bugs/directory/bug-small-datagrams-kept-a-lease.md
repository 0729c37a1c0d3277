# A relay that got only small datagrams kept its lease, and missed a denial

Status: mended

**Found by** a tester.

**How it showed.** Only datagrams of up to 100 bytes passed between one relay and the rest, and its admin port was out of reach. `deny` said that it starts no calls, and it admitted the user.

**Cause.** A site counted as within reach if a trunk to it worked. Probes passed, but neither the directory nor the LSAs that name it did.

**Fix.** Every site, a relay's own too, counts only while its LSAs arrive (`relay/src/spread.rs`). One whose relays are heard is allowed a second more, for a change of leader. That also bounds the time in which a link that is cut with a full queue is noticed, whatever its trunks say.

**What is left.** A tester found that this rule cost the relays of a split site their leases, for up to half of the time: each LSA goes to just one of its leaders. So a relay that has lost a sibling counts the sites that it hears, as it used to. It can then still miss a denial, even if the sibling is only stopped or yet to be started (`undoing.py narrow-with-a-sibling`, expected to fail).
So can a leader whose site has half of the voters, if only datagrams of 44 to 48 bytes reach it, since it always has its own LSA (`upkeep/narrow_leader_keeps_lease.py`, expected to fail). No fix has been tried for that. Relays of earlier versions keep the whole bug.

**Cost.** A command waits 5 s for relays that it does not reach, where it waited 4 s. A site that sends no LSA for 5 s has no votes towards a lease, which [can stop new calls](../admission/bug-a-starved-leader-stops-new-calls.md).

**Tests.** `a_relay_that_gets_only_small_datagrams_keeps_no_lease_without_a_change` and the four after it (relay), of which `known_issue_it_keeps_one_if_a_sibling_is_down_too` is expected to fail. `upkeep/split_site_loses_leases.py` and `upkeep/denial_behind_small_datagrams.py` among [the findings' cases](../../../tests/outside/findings/README.md).

**Since `61ee3f41`.** [Probes name the directory](../../decisions/operations/what-renews-a-lease-names-the-directory.md). Both cases pass, as do `nor_does_it_if_a_sibling_is_down_too` and `nor_does_a_leader_that_gets_little_more_than_probes`.
