# Requests that came together were all refused

Status: mended

**How it showed.** Six calls asked for video at one moment, three from each end of an idle link with room for two. None got it, in 20 of 20 rounds. New calls fared the same.

**Cause.** An edge asks all the leaders at once. Each granted the requests of its own site first, so every call held one direction and was denied the other. All withdrew, and one denial was final.

**Fix.** Before it is refused, a request that was granted in part waits a round trip for the others to withdraw. It is then made once more, to one leader after another in the order
of their sites. Such requests can't block each other. A second try after a random wait was set aside: it is slower, and can collide again.

**What it cost.** Such a refusal takes two or three round trips and 60 ms longer, and a few more signals, which are best effort.

**Tests.** `of_calls_that_come_together_from_both_ends_as_many_are_admitted_as_fit` in `relay/tests/stories/overbooking.rs`, and `cameras_that_come_on_together_get_all_that_fits` in `sim/tests/found/admission.rs`.
