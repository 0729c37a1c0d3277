# A test cut a follower off before it could be cut off

Status: mended

**Found by** the tests.

**How it showed.** `a_proxy_passes_over_a_follower_that_answers_no_request` failed once: the follower's gate went on saying that it served.

**Cause.** The test was wrong, and the gate right. It cuts the connections that the follower has accepted. One that has only just started has none yet, and sends on its own, so it was still heard. With those connections held up for 3 s, the test failed in both of two runs.

**Fix.** The test first waits until both other nodes have connected. It then passes with that delay too, and its checks are the same.

**Tests.** That one.
