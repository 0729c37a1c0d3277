# A store that vanished during a TLS handshake was lost to its proxies for good

Status: mended

**Found by** a tester.

**How it showed.** A cell's stores lost power, came back, and lost it again as etcd started. Afterwards no mail was acknowledged or collected until a proxy was restarted, though every store served.

**Cause.** The connect timeout covered only TCP, and the pings begin only after the handshake. A host that loses power closes nothing, so the client waited for ever, and every request behind it. Cells on loopback have no TLS.

**Fix.** The handshake has the same two seconds as the connect. Gates ask etcd through the same clients. Their own connections already had a timeout around the whole exchange.

**Tests.** `a_proxy_dials_again_if_a_store_vanishes_during_the_handshake`, and `restores/handshake.py`.
