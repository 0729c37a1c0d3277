# A receiver asked for the one damaged copy again and again

Status: mended

**Found by** a tester.

**How it showed.** A tester flipped a bit on one store of three, and the receiver beside it got nothing.

**Cause.** Each try changed both the copy and the proxy, and each proxy counts copies from its own nearest.

**Fix.** All three copies are asked for at one proxy before the next is tried.

**Test.** `every_copy_of_a_damaged_fragment_…` (the caller's stories).
