# Running relays that are paused or cut off miss denials

Status: mended, as far as is possible

**How it showed.** A user was denied while a relay was paused or cut off. That relay went on admitting the user until an announcement reached it.

**Cause.** A relay that had once caught up never asked again.

**Fix.** It starts calls under [a lease](../../../docs/operate/directory.md#after-a-pause-or-a-cut), which a pause, or a cut from most voters, lets run out, and which only a quorum's answers then renew. One that hears no other site asks its seeds.
At first `deny` returned while such a lease was still good, and two siblings that were cut off were witnesses enough for a third that started. Now `deny` outwaits the lease, and a relay that is cut off is no witness.
Later three more ways showed. A denial that was edited into the file and published was not waited for. A relay that lacked the publisher's new key kept its lease for ever. A site that only the operator could reach was not given the denial.
Now every change is waited for and is given to each relay that answers, the command says how many did not, and a relay whose neighbours are ahead of it loses its lease.
A relay also counted all the voters at a site within reach, though that site might be split. Each site now advertises how many it has lost.

**What it cost.** Relays can't tell a cut from the death of the others. So a fleet that has lost more than half of its voters admits no new calls, even within a site, until they return or the operator overrules them.
That includes a fleet of two sites that loses the larger, and [a few more single failures](../../../docs/operate/directory.md#after-a-pause-or-a-cut) in small fleets.
`deny` and `publish` take 4 s longer whenever some listed relay does not report the change in force. A relay that restarts at a site that is cut off serves nobody until the cut heals.

**What has no fix.** A call that was admitted goes on at relays that are cut off, though its user is denied meanwhile. They can't know whom, and ending every call would break the first promise.

For the same reason a web page there can still open a socket, which a page in an admitted call may need. Its media is not admitted.

**Tests.** `a_relay_that_wakes_from_a_pause_starts_no_call_until_it_is_answered`, `a_running_site_that_is_cut_off_from_most_relays_starts_no_call`,
`a_relay_that_starts_beside_siblings_that_are_cut_off_does_not_take_their_word`, `a_denial_that_is_edited_into_the_file_holds_at_a_site_that_is_cut_off`,
`a_relay_counts_only_the_voters_that_a_far_site_still_has`, `a_running_relay_that_can_not_check_a_denial_starts_no_call`, `a_denial_ends_a_call_at_a_site_that_only_the_operator_reaches` and `a_call_goes_on_at_a_site_that_is_cut_off_and_a_wait_for_its_denial_fails`, in `cli/tests/fleet/returning.rs`.

**Since 0.2.0.** `deny --wait` names each relay that did not answer, and exits with 1 unless their admin ports refuse connections, as a stopped relay's does. A firewall that rejects looks the same, so those are named too.
Through a tunnel it fails if the tunnel's relay can't ask all the others. The test is `a_wait_for_a_denial_names_the_relays_that_may_lack_it_and_fails_unless_they_have_stopped`.

**Closed** as a true limit: [commands](../../decisions/testing/twelve-limits.md#commands).
