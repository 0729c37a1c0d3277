# Most relays could start together without a confirmed change

Status: mended, as far as is possible

**How it showed.** Two of three relays confirmed a denial. One of them fell silent. The other returned with an old disk, and took the word of the third, which had missed it. The two served without the denial.
A fleet's first relay, back with a directory that listed nobody else, did so alone and for ever.

**Cause.** A relay can't tell that its own disk is old, and yet its answer counted towards a quorum.

**Fix.** [Only relays that have caught up make a quorum](../../../docs/operate/directory.md#after-a-start). If they are too few, every voter must answer. In a large fleet the relays that wait pass on how many have, site by site.
A relay offers its directory over HTTP to its first silent neighbour, and one with no neighbours waits 2 s for that.

**What it cost.** A fleet's first start waits for every relay. So do relays that return after most voters were down together, as in a fleet of three where one is dead and another restarts.
`meshline publish --serial N` is the operator's word to go on. A fleet of one relay serves 2 s later than it did.

**What has no fix.**

- If every disk that had a change goes back, the relays are in the very state of a fleet that was never given it. Such a fleet must come up by itself, so these do too. The operator's file still has the change, and `meshline publish --serial N` brings it back.
- If the relays that return are all the voters that their old disks know of, and no later relay reaches them, they see what a fleet that never grew sees. That fleet must come up too. They catch up when one is heard.

**Tests.** `most_relays_that_start_together_do_not_serve_without_a_confirmed_directory`, `a_relay_that_returns_with_an_old_disk_is_not_content_with_one_that_missed_the_change` and
`a_large_fleet_that_restarts_with_old_disks_waits_for_its_last_voter`, in the relay's stories; `the_first_relay_returns_with_a_directory_that_lists_nobody_else`, in `cli/tests/fleet/returning.rs`.
What is left: `a_fleet_whose_disks_all_go_back_serves_and_takes_the_change_when_it_is_published_again`.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
