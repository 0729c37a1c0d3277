# After a new publisher's key, a relay without seeds that loses its state does not start

Status: mended

**Found by** a tester.

**How it showed.** The publisher's key was rotated. The fleet's first relay, which has no seeds, later lost its stored directory, and exited at every start. Its error gives the remedy.

**Cause.** Only the old key signed the copy beside its configuration, and it exits before a neighbour can offer another.

**Fix.** None in the program. The runbook's rotation now has the published directory copied beside each configuration. A relay could open its admin port and wait to be given one, which was not tried.

**Tests.** The case `ops.py empty-after-rotation`, which leaves out that copy.

**Mended later.** The relay asks a few of the relays that its unverified copy lists, and verifies what they send. With closed admin ports it still needs the copy.
