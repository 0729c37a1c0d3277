# Firefox stayed with a dead edge while the other party sent no audio

Status: mended

**How it showed.** The other party had stopped its track. Firefox's edge was paused, and its own audio stopped for 3.4 s.

**Cause.** `clients/js` watched only incoming audio. It also counted a restart as tried when an open offer had prevented it.

**Fix.** While no audio comes, the page asks its edge for its status every 80 ms, and leaves it when an answer is 350 ms overdue. A restart that an
offer prevents is tried again.

The silent party, whose edge could not say that it heard it, used to move at the same moment, and then the two new edges took longer to meet. It now waits as any other does.

**Cost.** Twelve small requests a second from such a page.

**Test.** "Firefox leaves a paused edge although the other party sends no audio" in `clients/js/test/calls.test.mjs`.
