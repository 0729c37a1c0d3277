# A transceiver that was stopped after its offer was withdrawn made offers without end

Status: mended

**Found by** a tester. It came with [failover under an open offer](bug-an-open-offer-held-up-failover.md), before any release.

**How it showed.** Party A offered several times a second. Each of B's offers crossed one and lost, so B's camera never started.

**Cause.** The rollback takes the transceiver's section. If it is then stopped, both browsers fire `negotiationneeded` after every exchange. So do plain connections, for one that is stopped before any offer.

**Fix** (`clients/js/src/negotiation.js`). With such a transceiver, an offer that says the same as the last is not sent. The browser then fires no further event, so the page compares its offer five times a second.

**Cost.** On such a connection a change waits up to 200 ms.

**Also looked at.** A withdrawn offer that is never answered. Party B takes the next offer all the same. Party A ignores offers until it has its answer, just as when nothing was withdrawn: to give up could leave the two with different sections.

**Tests.** "both parties can still add tracks…" in `clients/js/test/changes.mjs`, and `pages/stories.mjs stopped` among [the findings' cases](../../../tests/outside/findings/README.md).
