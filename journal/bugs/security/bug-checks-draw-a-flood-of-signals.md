# A WebRTC party turned its checks into top-priority traffic on a link

Status: mended

**How it showed.** A silent party repeated one check at 4 Mbit/s, and ten honest calls on the link lost 3,109 packets in 5 s. A page did the like with `stand_by`, within its socket's rate.

**Cause.** Each check, and each `stand_by`, made the edge send its whole `Lead` to other candidates. Signals go ahead of media, and these were not policed.

**Fix.** Checks may prompt one repeat in 150 ms, and so may the page.

**Cost.** None for honest parties, which ask far less often.

**Test.** `checks_draw_no_flood_of_signals_across_a_link` and `a_page_within_its_rate_draws_no_flood_of_signals_across_a_link`, in `crates/core/relay/tests/stories/abuse.rs`.
