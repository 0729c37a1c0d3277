# A party lost seconds when its edge was also its TURN server

Status: partly mended

**How it showed.** A stock client reached its ICE edge through the fleet's TURN, with two servers. The relay that was both its edge and its server in use was killed. In 3 trials of 13 it was silent for 3.4 to 5.3 s. A page with `join` restarts ICE, and lost 1.1 s.

**Cause,** as far as it was traced. The standby bids at the party's best address, which is the dead allocation. Only an edge tries a party's other addresses. So the call waits until libwebrtc has given up that pair.

**Fix.** A credential's first server is now [its last edge at home](../../decisions/clients/one-way-to-join.md#when-to-use-turn), so at first the two are different relays.

**What is left.** After a failover they may be the same, and in a site of two relays they then are. A standby whose bid goes unanswered should challenge the party's other addresses.

**Tests.** `clients/js/test/pairs.mjs`, with ALL=1: "known issue: a TURN user outlives a relay that is its edge and its server".
