# In Firefox, a call by TURN ends at a mute or a failover once its credential has expired

Status: mended.

**Found by** a tester of the clients and connectors, with real browsers.

**How it showed.** Firefox joined from a network that passed only TURN's port, or only TLS. The call outlasted its credential, which is an hour by default. Then the other party muted for 4 s, or the edge was killed.
There was no audio from then on, and no `error` or `ending`. Each showed in 2 runs of 2, and held with a valid credential.

**Cause.** `Failover.leave` restarts ICE at each failover of Firefox, and at any silence of 600 ms. A restart needs new allocations, and the servers refuse the expired `iceServers` that `Reach` gave the connection. Firefox then gives up the pair that worked.

**Fix.** That of [the late reload](bug-a-turn-call-was-silent-after-a-late-reload.md): an edge renews the login from 10 s before the expiry, and the package sets it on the live connection at once.

**Tests.** "a login that an edge has renewed…" in `clients/js/test/reach.test.mjs`. Among the findings' cases: `servers/firefox-by-turn.mjs mute` and `edge`.
