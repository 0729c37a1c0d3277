# A floating address's move lengthened the record of a call of ICE that had ended

Status: mended

**How it showed.** [A tester's](../../experiments/floating-addresses-and-join-as-a-user.md#the-finds) call of 17 s read 96. Its clients had vanished, and its address then moved several times. In the simulator, with three moves, 7 s read 21 and 1 s read 17.

**Cause.** A stock client hangs up by falling silent, and its edge waits for 20 s. Three things took a move for a sign of the party:

- The heir adopted it as if it had just sent a check, so the wait began again. With a move every 15 s, it and its reservation lived for ever.
- A stretch could not end before its edge had taken it.
- A holder that handed its address over logged the party as there until then.

**Fix.** The heir's copy says since when the party has been silent, once that is a second. A party that talks causes no write. The heir's session begins at that moment, and a stretch is placed where its party left, even if that was at an earlier edge.
A party that falls silent within a second before a move still counts as there until the move.

**Set aside.** Dropping a silent party's copy, as TURN does for a pair that has missed its consent. A party without media is silent for 5 s between its checks, and must outlive its relay too.

**Tests.** `sim/tests/records.rs` holds each record to the judge's account of its call, through crashes and drains, by ICE and by TURN. The simulator now gives its relays' stretches to a `Watcher`.
