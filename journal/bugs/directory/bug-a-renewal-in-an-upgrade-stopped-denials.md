# `renew` in the middle of an upgrade stopped every later denial

Status: mended

**Found by** a tester.

**How it showed.** Four relays of `61ee3f41`, of six, could not read the renewed directory. Nothing was confirmed until they were upgraded.

**Cause.** The guard that refuses drains until all relays are upgraded did not know of renewals.

**Fix.** It refuses those too.

**What it cost.** A cell that falls into doubt during that upgrade stays so until it is over.

**Tests.** `a_renewed_cell_needs_upgraded_relays` (daemon).
