# A test's count of copied bytes grows with the machine's load

Status: open

**Found by** running the tests of the stores, five or six to a core.

**How it shows.** `a_node_with_an_empty_disk_copies_each_fragment_once` counted 2.51 and 2.53 MB, where it allows 2.5. In one more of 20 runs the proxy repeated 862 puts, where it allows 449.

**Cause.** The gate copied the log once in each of 15 runs that were traced: 2.20 MB, and about 1,190 bytes for each put that the proxy had repeated. The test takes off only 1,024 for each.
It also counts all else that passes between the stores meanwhile, such as heartbeats, which came to 0.1 to 0.3 MB.

**What would mend it.** A count of the copy's own connections. The limit was not raised.

**Tests.** That one.
