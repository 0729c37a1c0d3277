# Tests that changed after 0.2.0

A test that asserted a bug had to change with its fix. Each change was read by a tester who had not written it. These verdicts are model-labelled, and the Rust tests were read, not run.

| test | why it changed | verdict |
|---|---|---|
| `a_hang_up_does_not_wait_behind_messages_…`, `what_an_expired_token_says_…` | they demanded `peer_hung_up` after a dropped message, and a send after a hang-up | as strict |
| "whatever state each page returns with", "a tab that noticed no outage" | they relied on a replaced tab's hang-up, and on a false `superseded` | as strict, and stricter |
| "a page that joins while one file is down" | it allowed 2 s, where the manual gives 2 to 3. It passed by its load's name | **looser:** 3.4 s, but on 20 names |
| `a_large_directory_…` | it demanded the patch that lost denials | stricter on durability. **It no longer checks P225,** which does not hold for the disk |
| `two_relays_of_three_…`, `join_undoes.py undo`, and `trace` in `fleet/admin.rs` | `--serial`, listing a removed key, and a pipe's format changed | as strict or stricter |
| seven stories of TURN clients without ICE, and one of `rtp` | they demanded packets that can't be told from late or repeated ones. Most now have a client that answers checks | accepted, but clients without ICE lose that service, and [a near restart](../bugs/packet-age/bug-a-stream-that-begins-again-soon-waits.md) is no longer covered |
| two stories of a client that is held up before its rate is known | the same | **looser:** [the earlier limit is an expected failure](../bugs/packet-age/bug-a-stall-before-a-rate-is-known.md) |
| two tests of a store that refuses writes | unchanged, but the refusal now ends at once | **looser,** [and not mended](../bugs/tests/bug-two-tests-hardly-meet-a-refusal-of-writes.md) |
| three searches for known issues in the simulator | they begin at another of their own seeds | only the order differs |
| `far-apart` on its own seed | it passes again, by a shift of timing alone | stricter. Its bug is open |
