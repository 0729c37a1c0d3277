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

## With the later fixes

These were read in the same way. The large directory checks P225 again, the two TURN stories have their earlier limit, and both tests of a store that refuses writes now prove the refusal.

| test | why it changed | verdict |
|---|---|---|
| the pages' histories with expiring tokens | they missed their floor, and now play 160 seeds, not 40 | **looser,** [and not mended](../bugs/tests/bug-the-pages-histories-miss-their-floor.md) |
| the random walks of `changes.mjs`, and `app.mjs` | new kinds of step changed what the seeds drew | looser at first. The earlier walks are restored, which nobody else has read |
| an old folder's tokens | its former address is now beyond loopback | **looser:** on loopback a token still goes in clear |
| the case `stolen-publisher`, and `a_fleet_comes_back_from_a_thiefs_last_serial` | a serial has a ceiling | **looser** at first: the case no longer needs `--sign-only` |
| `a_party_ends_settled_only_if_…` | a message now waits if both its sender and the cell are gone | as strict about `settled`, but it no longer demands that message |
| a page that rings beyond its expiry | its reload now fires `pagehide` | narrower: a crashed tab is still refused |
| the library's judge, its full mailbox, and its app | a rival's write, a hang-up with messages missing, and the lease | sound. An app that takes messages at once skips the lease, unlike the SDK |
| a cell's cold start, and its last leaf | every proxy must vouch, and the leaf is tried on real stores | stricter, but no longer of a proxy that starts later |
| `cost_of_rejoining` | it leaves out puts that its set-up repeated | a little looser, so those are now bounded |
| a lone slow relay, three restarts without disks, and the end of a TURN allocation | the first had nowhere to go, the next have twins with disks, and the last is now on TCP | as strict |
| the meter's test of RTP, and `61ee3f41`'s records | every stream is metered, and one direction alone is `unknown` | as strict |
| two pinned worlds | they pass by a shift of timing | stricter. Nothing was mended |
| three searches for known issues | they begin at other seeds of their ranges | not read by another |

## With the order of runs, and the dating of data

| test | why it changed | verdict |
|---|---|---|
| the pages' histories with expiring tokens | seeds 0..40 play their original workload, which is now pinned, beside 0..160 | as strict. Restored byte for byte it misses its floor, and this form was chosen after two others had |
| three tests of a page's messages while the mailbox is down | they now demand `mayBeRepeat` | **looser:** that narrows P200. The old assertion is an expected failure |
| twelve expected failures of addresses, ages and clocks | each was replaced by a bound | **looser,** so all twelve are back beside their bounds |
| the random test of ICE on TCP | its model was changed after 24 seeds had failed | kinder than its twin for TURN. That twin's model is back beside it, and [those seeds are an open bug](../bugs/packet-age/bug-ice-on-tcp-needs-to-see-a-backlog-end.md) |
| the library's stories of a lease, and of a replaced receiver | they also run under relays that order no runs | as strict. Three later edits were not read by another |
| a caller finds a relay that has moved | it asserts that the call lives, not that an address is known | as strict |
| a proxy's access deletes mail | it uses a token, and waits for the stores | **looser** in timing: a receiver that comes at once has no test |
| the case `stolen-publisher` | with `STOPPED=1` it needs `--sign-only` again | not read by another |

## With the undoing of two leases

A tester who wrote none of these read them, and ran no unit test.

| test | why it changed | verdict |
|---|---|---|
| `and_if_the_sender_has_gone`, and the cases `sender_gone.py alone` and `runs.py resumed` | [their fix let repeats through unmarked](../bugs/call-control/bug-a-cut-passed-for-an-outage.md), and was undone | **looser:** they are expected failures, and both cases pass on 0.2.0 |
| a page's messages while the mailbox is down | the marks were undone and then restored | as strict as in the table above. "…if the sender has gone" stays an expected failure, since [its fix reordered messages](../bugs/pages/bug-held-messages-waited-while-the-cell-was-down.md) |
| a tab that was held up with an old message | it knows of no later tab, so it ends `lost` | as strict |
| a store that was paused amid a comparison | the damaged store may rightly give way first | **looser** by that second way to pass, which the reader found sound |
| a disk of the abandoned history | either empty store may be the third | as strict |
| four tests that flip a bit in a running store | they skip a place that etcd has reused | as strict, by another reader |
| a host that waits for a copy | an election can fail under load | looser, so it is as it was again |
