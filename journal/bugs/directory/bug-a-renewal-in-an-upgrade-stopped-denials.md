# `renew` in the middle of an upgrade stopped every later denial

Status: mended

**Found by** a tester.

**How it showed.** Four relays of `61ee3f41`, of six, could not read the renewed directory. Nothing was confirmed until they were upgraded.

**Cause.** The guard that refuses drains until all relays are upgraded did not know of renewals.

**Fix.** It refuses those too.

**What it cost.** A cell that falls into doubt during that upgrade stays so until it is over.

**Its test** was deleted with [the code for running beside that release](../../decisions/operations/upgrade-only-from-0-2-0.md).
