# Bugs: Tests

## Open

- [A test's count of copied bytes grows with the machine's load](bug-a-count-of-copied-bytes-grows-with-load.md)
- [A history at light loss has one mark too many](bug-a-history-at-light-loss-has-one-mark-too-many.md)
- [Two tests failed on an overloaded machine](bug-two-tests-failed-on-an-overloaded-machine.md)
- [Pinned worlds flipped when edges stopped sending halves of records](bug-worlds-that-fewer-signals-flipped.md)
- [Two pinned worlds broke when notes and records grew](bug-worlds-that-longer-notes-flipped.md)
- [Five pinned worlds broke when relays and callers began to send more signals](bug-worlds-that-more-signals-flipped.md)

## Partly mended

- [A test of a paused store raced another store's verdict](bug-a-test-of-a-paused-store-raced-another-verdict.md)
- [Pinned worlds broke promises while their tests passed](bug-pinned-worlds-break-promises.md)
- [The long run of real stacks has not passed](bug-the-long-run-of-stacks-fails.md)
- [Two tests of stores counted on a cold start's first election](bug-two-tests-of-stores-counted-on-the-first-election.md)

## No fix is possible

- [Two pinned worlds broke when parties began to write to the mailbox](bug-two-worlds-that-a-change-of-timing-broke.md)

## Mended

- [A test cut a follower off before it could be cut off](bug-a-test-cut-a-follower-off-too-soon.md)
- [A test lost the port that it had picked](bug-a-test-lost-the-port-that-it-had-picked.md)
- [A test of a damaged leader failed now and then](bug-a-test-of-a-damaged-leader-waited-for-one-store.md)
- [A test of a full disk failed by chance](bug-a-test-of-a-full-disk-failed-by-chance.md)
- [A test of a paused party failed by chance](bug-a-test-of-a-paused-party-failed-by-chance.md)
- [A test of the directory's spread failed by chance](bug-a-test-of-spreading-failed-by-chance.md)
- [A test's flipped bit hit a page that etcd had reused](bug-a-tests-flip-hit-a-reused-page.md)
- [`check` passed a run that lacked a machine's folder](bug-check-passed-half-of-a-run.md)
- [The random histories seldom lost a call](bug-histories-seldom-lost-a-call.md)
- [The simulator's judge excuses more than the promises allow](bug-judge-excuses-too-much.md)
- [The judge blamed relays for a last mile's loss, and for a long first path](bug-judge-false-verdicts.md)
- [Late packets under overload](bug-late-packets-under-overload.md)
- [The pages' seeded tests did not repeat from run to run](bug-page-tests-did-not-repeat.md)
- [The test rigs did not notice a machine that spins](bug-spins-went-unnoticed.md)
- [Tests passed without checking anything where root or namespaces were missing](bug-tests-passed-without-root.md)
- [The relay benchmark counted calls that were placed, not packets that arrived](bug-the-benchmark-counted-calls-placed.md)
- [The `ice` fuzz target stopped on a false alarm](bug-the-ice-fuzzer-raises-a-false-alarm.md)
- [The judge let a packet that reached a WebRTC party twice pass](bug-the-judge-let-webrtc-copies-pass.md)
- [The lab blamed relays for packets that it had held up itself](bug-the-lab-took-an-overdue-datagram-for-punctual.md)
- [The check from outside said "all held" while all four promises broke](bug-the-outside-check-excused-too-much.md)
- [The pages' histories with expiring tokens missed their floor on their own seeds](bug-the-pages-histories-miss-their-floor.md)
- [Twelve cases about wrong clocks ran with right ones](bug-the-rigs-wrong-clocks-were-right.md)
- [The simulator's short tokens hid worlds that degrade an admitted call](bug-the-simulators-tokens-are-short.md)
- [Three checks from outside had been loosened](bug-three-checks-had-been-loosened.md)
- [The simulator measured too few of the calls that a fault hit](bug-too-few-of-the-calls-hit-were-measured.md)
- [A comma shifted `relays.csv`, and a second row overruled the first in `rtt.csv`](bug-two-tables-were-misread.md)
- [Two hosts of a test drew the same port](bug-two-test-hosts-drew-one-port.md)
- [Two tests hardly meet the refusal of writes that they are about](bug-two-tests-hardly-meet-a-refusal-of-writes.md)

<!-- Written by scripts/journal_index.py. -->
