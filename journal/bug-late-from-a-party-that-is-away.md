# A packet from a WebRTC party that is away was delivered late

Status: open

**How it showed.** The fixes for admission shifted the timing of the pinned world `late-behind-a-replay`. One packet of audio was then delivered after 428 ms, of which its last miles held it for 25. Some 60 other seeds deliver none late, and after a later change of timing nor does that one.

**Cause.** The party's only relay is paused, so it sends to another site, across a link with a deep queue that is growing. All its packets around that one are dropped or lost.
The edge can only estimate how long a packet of a stock client has waited there, and was at least 3 ms short.
That packet was not traced, but one hole fits it. The estimate is the last echo's, or the next one's so far, and challenges are 40 ms apart. RTP timestamps add nothing for a stream that began behind the queue.
So a packet between two echoes can be up to 40 ms older. The fix to try is to add the time since the last echo while there is a queue.

**Tried.** No fix. The changes that exposed it do not touch a packet's age, and they mend calls that lost their video for seconds.

**Test.** `known_issue_a_queue_that_grows_between_two_echoes_counts_for_a_party_that_is_away` in `crates/core/ice/src/path.rs`.
