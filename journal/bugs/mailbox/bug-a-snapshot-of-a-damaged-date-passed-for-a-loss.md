# A snapshot of a damaged date or stamp passed for a loss

Status: mended

**Found by** a tester.

**How it showed.** One bit flipped in the value of the leader's key `h`, or in a stamp's key, and a follower got its snapshot. All mail came, but earlier calls were told of a loss. With `h`, the sound store was then replaced.

**Cause.** A copy serves until it is hashed, so two nodes agreed on the damage, and a proxy recorded a loss.

**Fix.** A proxy checks each date that is new to it against the copy `d`. Before it records a loss, it asks the third node too, if that serves.

**What is left.** If the sound node is down or slow just then, a damaged stamp on the other two is still taken for a loss.

**Tests.** `a_date_that_differs_from_its_copy_is_not_believed` (`etcd/`), and the cases `restores/two_versions.py flipped-date` and `flipped-stamp`. Only the case shows the stamp.
