# A joined host could not be moved in the list of hosts

Status: mended

**Found by** a tester.

**How it showed.** A tester changed the site on a joined host's line, and `meshline fleet` panicked. A change of its address was dropped in silence after a colleague's directory was fetched.

**Cause.** A line finds its relay by its key, and such a host takes its key along. So the old line found the new relay, and the new line the old one.

**Fix.** A line that has gone is looked up in the directory as it was before the run. One that has its own keys and is unpublished finds only a relay of its name.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_host_with_its_own_keys_moves_and_does_so_again_in_a_fetched_file`.
