# Lives without state, and disks that lie

[The check from outside](../../experiments/what-the-outside-check-found.md) found three faults on the callers' side of promise 3. Reading around each found more.

## Two lines in one mailbox

A party that restarted without state numbered its letters from 1 again. If its last life's were still stored it got `Conflict`, and
what it sent directly overtook them. That looked harmless. But the receiver left as soon as it had the new life's goodbye, and it judged
what was missing by one highest number for all lines, so acknowledged messages could be lost too.

| where a new line's letters go | verdict |
|---|---|
| under the line's random name | no conflict, but no order, and the highest number no longer shows a goodbye. Not built |
| on the next free shelf, found by putting a marker on each until one takes | a write for each party, and markers expire before letters. Not built |
| right after the last life's highest | a number would not say whose it is, since a line that went directly reaches past its stored letters. Not built |
| 2³² beyond the last life's highest, which the first fetch tells | chosen |

A first line is stored where it always was, so stores, state files and earlier versions needed nothing but fields added at the end. A fetch reads one more key.

**A wrong guess:** that a party's only known line could be delivered at once, to spare every call a wait. When a second life and its receiver
joined together, its message came before 60 stored ones. Now a line waits until either party has heard from the mailbox, which costs time only when both have
just joined, or 2 s when the store is down. On `control-chaos.toml` the median acknowledgement went from 112.6 ms to 112.7, and the p99 from 7,143.5 to 7,144.3.

**Another:** that the first fetch settles it. About one in 750 random stories of restarts still lost a message. A life died with a put in flight, the next was told
that nothing was stored, took the same shelf, and took its predecessor's `Stored` for its own. `Stored` now quotes the end of the letter's seal. And the ledger,
which every put rewrites anyway, now remembers whose it is, so the loser of that race stores nothing and can move. At first a refusal named only the line,
and a late one made a line move again after it had stored: 1 story in 800. It now names the whole claim, and 20,000 stories passed.

### Pages, and a hang-up while the store is down

A page had none of this. One that lost its state while the other was away stored fragments under numbers that the other had passed, and was
acknowledged for them: of three messages, the first two were lost in the test that now guards it.

| cure for pages | verdict |
|---|---|
| all of the library's streams and ranges | far more than a page needs, since one without state leaves its call anyway |
| no acknowledgement until the other page has been heard | the simplest, but a ring could no longer be left for a party that has not joined |
| a stored marker before the first direct fragment | a write for each party, and no new calls while the store is down |
| slots that begin with the state's name, and only one state may store | chosen. The receiver still has one cursor, and turns to another state at most once |

1,000 seeds of each of its three tests pass. The library had a narrower hole: with the store down, a new stream's goodbye ended the call, `settled`, while an earlier
stream's messages were still stored. The receiver now stays until it has heard from the mailbox. So a call whose store was down from its start to its end lingers, and ends unsettled.

## A flipped bit

Receivers got 1 of 25 messages from a node whose database had rotted, and ended `settled`. A letter that did not open was dropped in silence, and six answers
without it were taken to prove that it was not there. So were six answers whose letters were lost on the way. An answer now says whether it found the letter.

| how to reach a sound copy | verdict |
|---|---|
| a checksum on each stored letter | an office of the version before would pass it on as part of the letter. Not built |
| the gates compare etcd's hashes, and the odd one out rejoins | it would mend the disk. But it walks the whole database on all three at once, and answers are wrong until it has. Not built |
| the receiver, whose seal is a checksum already, asks for another copy | chosen |

That leaves what the receiver can't see. A ledger now has a checksum after it, where earlier versions don't look, and a damaged key
makes a ledger and its letters disagree, so an office then asks a second node. Damage to etcd's own records, such as a key's lease, is not noticed.

## A full disk

With its state file's disk full, a party gave no receipts, but went on handing messages to the app. `FILE.printed` remembers only one,
so a kill repeated the other 17. A message now waits until the one before it is in the file, and other events overtake it.

Two more ways to repeat were found by reading. A damaged record in the middle of the file hid all that came after it. And `FILE.printed` knew a message
only by its number, which the first of a new line shares with an old one.
