# Most relays can start together without a confirmed change

Status: open

**How it shows.** Two of three relays confirm a denial. One of them falls silent. The other returns with an old disk, together with the third, which missed it. The two are a quorum, and serve
without the denial until the silent one answers. A relay whose disk is so old that it lists no other relay does the same alone.

**Cause.** A relay can't tell that its own disk is old, so its answer counts at a start.

**What was tried.** [The quorum](bug-a-returning-relay-served-denied-users.md) closes every case in which disks keep what they were given. Waiting for every voter would close the first case here,
but one dead relay would then keep a whole fleet from starting. Confirming from one more disk than a majority, where a fleet has enough, would outlast one old disk. Neither has been built.

**Test.** `known_issue_most_relays_start_together_without_a_confirmed_directory`, in the relay's stories.
