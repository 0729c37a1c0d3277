# A short stall of a site's only relay cost a call its video

Status: mended

**How it showed.** With no fault, a call had minimum video for about a second. Five of 5,000 seeds of the second sweep showed it, such as 73002036. Each has a site of one relay, thin links, and hosts that stall for up to 50 ms.

**Cause.** A wired caller leaves a silent edge after 50 ms without a second opinion, if that would have to come from another site. Where the link to that site is narrow, the move cuts its video.

**Fix.** A caller that has been told that its fallback site is narrow waits for 100 ms of silence (`caller/attachment/failure_detection.rs`).

**What it cost.** When that relay really fails, such a call moves up to 50 ms later. A longer stall still moves it.

**Test.** `a_short_stall_of_a_sites_only_relay_costs_no_call_its_video` in `sim/tests/found/admission.rs`.
