# While the other party was muted, a page missed failures

Status: mended, with [a nudge on Chromium's new path](bug-chromium-is-slow-to-take-a-quiet-path.md)

**Found by** a tester.

**How it showed.** Firefox never left an edge that was cut off from the other relays. An edge that died 1.5 s after the mute cost it 9 to 10 s. A change of network cost either browser 8 to 10 s.

**Cause.** Failures were events. A socket's closing was dropped if a restart was under way, and without audio a restart always lasted 2 s. `is_cut_off` moved only the socket.
A silence allowed one restart, which the mute used up.

**Fix** (`clients/js/src/failover.js`, `uplink.js`).

- An edge counts as failed from when its socket closes or it says that it is cut off, until it answers well. Firefox leaves it whenever another is well.
- A restart is over once the new pair has carried media either way.
- A page that sends steadily, and gets no audio, restarts when its edge has said three times that it hears nothing.

**Cost.** Chromium too asks its edge twelve times a second while no audio comes. A page that sends less than 15 packets or frames a second still waits for `online`, its socket or ICE.

**Tests.** `clients/js/test/transport.test.mjs`, the random steps of `changes.mjs`, and `pages/muted.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
