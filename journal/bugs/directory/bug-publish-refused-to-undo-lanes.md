# `publish` refused lanes that the relays already ran

Status: mended

**Found by** a tester.

**How it showed.** Two relays had been given lanes that they did not run, and the directory that set them back was refused. So was one for two new hosts that had started with its lanes.

**Cause.** [The refusal of new lanes](bug-lanes-for-all-took-the-fleet-down.md) compared only with the published directory.

**Fix.** A relay whose vote shows the new lanes is not counted. At first its status was read, which needs a token and an open admin port.

**Tests.** `lanes_that_the_relays_still_run_are_published_again`; the cases `undoing.py undo-lanes` and `bigger-hosts`.
