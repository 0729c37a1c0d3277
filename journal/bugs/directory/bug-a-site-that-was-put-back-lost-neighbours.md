# A site that was put back lost its place as a neighbour

Status: mended

**Found by** a tester.

**How it showed.** A site's last line was taken out of `hosts`, and put back before that was published. Lists of `neighbours` that had been set by hand lacked it, or had it last.

**Cause.** Undoing a removal restored the site and its links, but not the other sites' lists.

**Fix.** It goes back where it was in each list (`restore_neighbours` in `fleet/merge.rs`). A list that the removal left empty has been chosen anew, and has its former sites at its end.

**Tests.** `a_site_that_is_put_back_is_again_the_neighbour_that_it_was` (fleet).
