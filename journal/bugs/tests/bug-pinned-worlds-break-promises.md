# Pinned worlds broke promises while their tests passed

Status: partly mended. The check is mended; some worlds still fail

**How it showed.** At `84367a9`, nine of 80 pinned worlds broke a promise on their own seed, and one was invalid. Every test passed.

**Cause.** Most tests look only at the promise that their world once broke. `room-on-a-lossy-path` aimed its last fault at a transit relay, and had none.

**Fix.** One test runs every world in `found/` and `crowded/`, and demands a valid run and all four promises. Those that fail are listed in
[`known-issues.txt`](../../../crates/testing/sim/tests/promises/known-issues.txt), each for one promise, and the test fails when one of them passes.
`room-on-a-lossy-path` now names its relay. The worlds that the list calls "not traced" are open bugs, for which no fix has been tried.
`late-in-the-receivers-stall` joined the list for promise 1, with a gap of 1.1 s in video, when a WebRTC party's uplink queue began to count in its packets' ages.
Late packets were the worse bug, so that fix stays. On other seeds the gap was 0.3 to 1.1 s before it, too. Its own seed has passed and failed since, by timing alone.
`joined-behind-a-full-link` joined the list for promise 4 when [video began to wait for a deep queue](../congestion/bug-deep-queue.md). Both links of a site have narrowed, and a new call gets nothing through.
That is older: of eight other seeds, three failed before that fix and two after. Its own seed has passed and [failed again](../admission/bug-calls-return-to-a-full-relay.md) since, and passes now, by changes of timing alone.
It failed once more during the work on speed, for a call that was admitted 0.36 s after its last mile's link grew longer. Three of its first 60 nudges failed before that work, and three during it. A tolerance was added and taken back. Later changes moved its timing again, and nothing in it was mended.
`late-for-waiting-in-a-bundle`, with half its last miles, has a gap of 1.02 s in video since [callers keep their place at home](../admission/bug-calls-return-to-a-full-relay.md). Three of eight other seeds had one before.
Its own test now asks that only of audio on that seed. Its video has an expected failure of its own.
`late-on-a-long-backup` joined the list for promise 4 when [a former edge began to carry a browser's media for longer](../webrtc/bug-a-browser-sent-to-its-former-edge.md). The same eight of ten other seeds fail with and without that fix. Its own passes for now, and [three others fail](bug-worlds-that-more-signals-flipped.md).
It breaks promise 1 on 55 of its first 100 seeds at `161ee140`, and on 62 at `6221a352`. Its own seed comes and goes.
`late-behind-a-replay` joined the list for promise 4 with [the changes for full links](../../decisions/one-hop/what-a-full-link-sends.md). It fails on 24 of its first 100 seeds, and on 22 at an earlier count. Of the first 60, 18 fail, and 15 did just before. Its own seed passes for now, though nothing was mended.

**Cost.** Each of those worlds runs twice.

**Test.** `every_pinned_world_is_valid_and_keeps_all_four_promises_except_for_just_the_known_issues`, in `crates/testing/sim/tests/promises`.
`known_issue_a_call_is_degraded_beside_that_replay` and `known_issue_media_stops_on_that_long_backup` try the seeds of the last two worlds until one fails, whatever their own seeds do.

A world that breaks a promise in only some runs is now listed with a rate, whatever its own seed does: see [judging by rates](../../decisions/testing/judging-a-change-by-rates.md).
