# The pages' seeded tests did not repeat from run to run

Status: mended

**How it showed.** The same seed gave different histories. No test was seen to fail by that, but a rare failure could not have been run again.

**Cause.** WebCrypto's results came in the order of its threads, and pages' names were really random.

**Fix.** In `clients/js/test/control.test.mjs` both come from a seeded generator, which also lets one result overtake another now and then.

**Test.** Runs of that file on busy cores gave the same messages, byte for byte.
