# A caller went back to the lossy edge that it had left

Status: partly mended

**How it showed.** A change of timing made `a_lossy_edge_is_left_for_good` fail. It then failed on 54 seeds of 99.

**Cause.** Ten seconds after leaving an edge for loss, the caller preferred it again. The idle trunk, often a new one, had too few datagrams to show that the loss went on.

**Fix.** A sibling that was left for loss is not returned to for its priority's sake for two minutes. Now 3 seeds of 99 fail. An edge that loses a third can also be left for a silence, which is not remembered.

**Cost.** After loss at one relay, its site's callers stay unevenly spread for longer.

**Test.** `a_lossy_edge_is_left_for_good` in `crates/core/caller/tests/stories/failover.rs`. `known_issue_a_lossy_edge_is_left_for_good_whatever_the_seed`, beside it, is expected to fail.
