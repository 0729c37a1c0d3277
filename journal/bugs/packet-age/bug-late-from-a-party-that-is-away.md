# A packet from a WebRTC party that is away was delivered late

Status: mended

**How it showed.** The fixes for admission shifted the timing of the pinned world `late-behind-a-replay`. One packet of audio was then delivered after 428 ms, of which its last miles held it for 25. Some 60 other seeds deliver none late, and after a later change of timing nor does that one.

**Cause.** The party's only relay is paused, so it sends to another site, across a link with a deep queue that is growing. All its packets around that one are dropped or lost.
The edge can only estimate how long a packet of a stock client has waited there, and was at least 3 ms short.
That packet was not traced, but one hole fits it. The estimate is the last echo's, or the next one's so far, and challenges are 40 ms apart. RTP timestamps add nothing for a stream that began behind the queue.
So a packet between two echoes could be up to 40 ms older.

**Fix** (`ice/src/path.rs`). While such a party has a queue of 40 ms or more, each of its packets is taken to have left with the last echo.
At first that silenced a path that the party sends on and the edge does not, from one slow echo until the next challenge. Without an open challenge, at most 40 ms are now added.

**Cost.** Behind such a queue, ages are up to 40 ms higher, so packets near the limit are dropped sooner.

**Test.** `a_queue_that_grows_between_two_echoes_counts_for_a_party_that_is_away` and `one_slow_echo_does_not_silence_a_path_that_is_seldom_challenged` in `crates/core/ice/src/path.rs`. The pinned world had stopped showing it before the fix, so it proves nothing.
