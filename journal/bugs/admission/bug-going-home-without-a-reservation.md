# A call lost its video when it went home

Status: mended

**How it showed.** A call that began away from a dark site had minimum video for 1 to 3 s when that site returned, though no fault had hit it.

**Cause.** It gives up its bandwidth on the link to the fallback site, and needs the same link for its new route. Its edge shed the video at once, because other calls had lately been denied that link.
And when it did ask, the backups of calls that had come home sooner could already fill the link.

**Fix.** A leg whose party has just gone home goes by its own answer, and the leaders hear at once of what it has given up. A call with no reservation needs room only beside other calls'
primaries. Backups that then don't fit are revoked. Reserving before the move was set aside: the returning site's leader answers nothing for 2.2 s, and the caller would be badly served meanwhile.

**What it cost.** After a failure, some calls that it did not hit may be left without a backup, so that those it did hit have their video.

**Test.** `a_call_that_began_away_from_home_keeps_its_video_when_it_goes_home`, in `sim/tests/found/admission.rs`.
