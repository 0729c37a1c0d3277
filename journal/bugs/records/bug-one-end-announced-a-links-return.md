# The dashboard announced a link's return on the word of one end

Status: mended.

**Found by** a tester of the dashboard, in the demo.

**How it showed.** A link was 80 ms slower, and one of its sites was dark for 5 s. The feed said "3 links of london returned to full use" beside the trouble "80 ms slower".
The end of the 80 ms alone gave "returned to full use" and "came back, on trial" in one second, 9 s before full use.

**Cause.** The feed told each end's notices by themselves. An end knows only its own direction's status, and one that has restarted has forgotten the link's usual delay.

**Fix** (`dashboard/src/news.rs`). A link is as bad as the worse of its ends last said, and only a change of that is news. This replaces the filter for one relay's repeats.
A trial in the demo showed one more fault: "slower" was merged into a like event from before a "went down", so the feed ended with the wrong state. News of a link now joins no event from before its last news.

**Cost.** If the relay that last spoke for an end stays dead, and its successor says nothing, the link's return is not announced. The map and the troubles go by link state, and show it.

**Test.** `a_link_has_not_come_back_until_both_of_its_ends_say_so`.
