# A host starts alone first

## The problem

In a cold start the host invited its guest, and both started etcd at once. A guest that could not continue the host's log first set its own disk aside.
If the host's database was garbled, its etcd exited, and it invited the other store, which did the same. After three exits it counted as unfit, and no other disk was left.
`restores/both_give_way.py` showed 0 of 3 acknowledged messages delivered, and the cell down.

## The choice

The host starts its etcd while the other two wait, and invites nobody until that answers `/version` on its peer port. That needs no quorum, and comes after the database and the log are open.
The same process then serves, so the test costs no second start.

One exit now makes a disk unfit, since a wrong guess costs nothing: whoever stands in must pass the same test. So the rule "if two disks fail, the cause is not in them" went, which had kept `restores/stale_unfit.py` down.

| who hosts when several have failed | result |
|---|---|
| the mark of a failure lapses after ten election timeouts | built first. In a test with all three ports taken, marks lapsed faster than three starts failed. Two garbled disks that are slow to fail would have taken turns for ever, and left out the third |
| **the disk that has failed least** | no timer. The order is the same at all three gates |

A database that is ahead of its log no longer counts as a loss unless it has to host. The [proxies' check](an-epoch-in-place-of-a-date.md) decides that, and the guess from the disks' ages went.

## Considered, and not built

Neither was measured.

- **Ask the operator whenever fewer than two disks are sound.** The gate asks only if the disk that it needs does not start. A restore of one backup, and both cases above, have at most one sound disk, and must come back unaided.
  What is given up for a host that runs is kept in `aside`, and no empty cell is founded beside that.
- **Serve only once two databases hash alike.** A proxy already answers only what two nodes agree on, and a restore leaves the cell in doubt, so we found no wrong answer that this would prevent.
  It would keep a cell down for one flipped bit beside an empty disk, and hold up each cold start for a hash of the whole database. In its place, every store that starts compares all three hashes as soon as they serve.
  Two databases with tears that nobody sees can still differ for good. The cell then has no node to spare.
