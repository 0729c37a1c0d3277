# A second of loss ended a TURN client's challenges for good

Status: mended

**Found by** a tester.

**How it showed.** Chromium lost its downlink for 1.3 s as its call began. Later a queue of 700 ms stood there, and all 505 packets of ten seconds came late. Once it had vanished, its address was sent the call for 6 s.

**Cause.** `LastMile` gave up after twelve unanswered challenges, which take a second.

**Fix.** After those it goes on every 2 s.

**What it cost.** A client that ignores challenges is sent 28 bytes every 2 s.

**Tests.** `a_browser_that_lost_its_first_challenges_is_challenged_again` (TURN stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/turn_first_second.py queue` and `vanish`.
