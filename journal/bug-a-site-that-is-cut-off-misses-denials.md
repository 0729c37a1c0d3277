# Running relays that are paused or cut off miss denials

Status: partly mended

**How it showed.** A user was denied while a relay was paused or cut off. That relay went on admitting the user until an announcement reached it.

**Cause.** A relay that had once caught up never asked again.

**Fix.** It starts calls under [a lease](../docs/directory.md#after-a-pause-or-a-cut), which a pause or a total cut lets run out, and which only a quorum's answers then renew. One that hears no other site asks its seeds.

**What it cost.** The last relay of three that is left alive admits no new calls, even within its site, until another returns or the operator overrules them.

**What is open.** Relays that are cut off together, and reach no seed, keep their leases. The lease could depend on hearing a quorum all the time, but a site that had lost its links would then refuse
all its local calls, and a relay that is no gateway hears only its siblings anyway. Without a lease, a denied user can also still resume an admitted call, or open a web page's socket, until the directory arrives.
A relay that returns with an old disk is likewise misled by two siblings that are cut off with it, by a majority that all lack the change, or by a disk so old that it lists no other relay.

**Tests.** `a_relay_that_wakes_from_a_pause_starts_no_call_until_it_is_answered`, and `known_issue_a_running_site_that_is_cut_off_admits_a_denied_user`, in `cli/tests/fleet/returning.rs`.
