# Two tests failed on an overloaded machine

Status: open

**Found by** `scripts/test`, beside other work, with three to six runnable threads for each core.

**`a_node_with_an_empty_disk_copies_each_fragment_once`** counted 2,529,868 bytes, where it allows 2,500,000. That is not new. With eight runs of each version at once, this one gave 2.31 to 2.48 MB, and `cc437d93` 2.30 to 2.55, so it failed twice.
Puts that time out in the set-up are made again, and lengthen the log. Four traced runs had logged 1,851 (no repeat), 1,883, 1,935 and 2,019 fragments, and counted 2.43, 2.45, 2.49 and 2.60 MB. Each copied its log once.
The test now counts those repeats in the leader's log, and leaves out 1,024 bytes for each. Its limit is the same.

**`the_calling_app_rings_two_devices_…`** waited 45 s for the lab to show new processes after an outage of every site. Three more runs passed, and so did 100 such outages alone. The lab's files were gone, so it was not traced.
A build had just written gigabytes, and may have stalled the lab's disk.

**`route_shows_a_path_only_while_a_new_call_is_admitted`** failed once later, on five cores that it shared with browsers and builds. `route` found London full, and the call was admitted all the same: the log shows that London's party had joined at Paris, its fallback.
`route` does not know which edge a call will come to. Why the party went there was not traced. 96 more runs passed, three to a core.

**Four tests in browsers** failed at `8f6aea8d`, with nine runnable threads for each core: the first third of the package's calls, its test of a satellite's last mile, the calls that outlive their relays, and the dashboard's record.
The second and third passed three more runs each, and no cause was found in the package. When `four.mjs` was starved again, its call was refused as `slow`. "Page calls Phone" was once admitted after 8 s and then had no audio, which was not traced.

**Two more** failed in one of three whole runs of nearly the same code, with little else on the machine.
In "a phone that may use only TURN's port connects" the page had not loaded the package. By reading, the phone's interface comes up during that load, and Chromium then gives up its downloads. The rig now loads such a page again.
The other was [a fault of the lab](bug-the-lab-took-an-overdue-datagram-for-punctual.md).

**What is left.** All but the first test and those two.
