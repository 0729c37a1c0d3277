# A bridge that passes on another call's stream is silenced until its next check

Status: open

**Found by** a tester.

**How it showed.** A party passed on the stream of another call, under the same SSRC. If its edge was a candidate of that call, it neither heard nor was heard for up to 2 s.

**Cause.** That looks just like a party of the other call that has been given its address, and a relay now takes it for one.

**Fix.** None has been tried. The rule was kept, since without it two calls are crossed for up to 30 s. A new SSRC avoids it.

**Tests.** Expected to fail: `stock/bridge.py`.
