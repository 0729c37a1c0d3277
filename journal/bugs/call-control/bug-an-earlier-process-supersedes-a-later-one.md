# A process that joined while its cell was down supersedes a later one

Status: partly mended

[Only a fresh start takes over](../../decisions/call-control/only-a-fresh-start-takes-over.md) now. Two processes that both stay awake still race. The rest of this entry is from before that.

**Found by** a tester.

**How it showed.** A party joined without state while its cell did not answer, sent a message, and was suspended. The cell returned, and the party joined elsewhere and sent another. When the first woke, the later process ended as `superseded`, and the first message came after the second. Nothing was lost.

**Cause.** The cell orders a party's processes by their first records, and the earlier wrote its own last.

**Fix.** None has been tried. [An attempt to order them without the cell](bug-two-incarnations-fight-over-the-media.md) ended the live one, and was undone.

**Tests.** Expected to fail: `endings/earlier_wins.py`.
