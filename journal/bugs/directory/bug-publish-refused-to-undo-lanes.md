# `publish` refused lanes that the relays already ran

Status: partly mended

**Found by** a tester.

**How it showed.** Two relays had been given lanes that they did not run, and the directory that set them back was refused. So was one for two new hosts that had started with its lanes.

**Cause.** [The refusal of new lanes](bug-lanes-for-all-took-the-fleet-down.md) compared only with the published directory.

**Fix.** A relay whose status shows the new lanes is not counted. If the status can't be read, as without `--open-admin`, it still is. The refusal then names `--serial`, and one relay at a time passes too.

**Tests.** `lanes_that_the_relays_still_run_are_published_again`; the cases `undoing.py undo-lanes` and `bigger-hosts`.
