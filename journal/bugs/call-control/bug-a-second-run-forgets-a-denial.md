# With one file, a second run calls the other party's denial a hang-up

Status: mended

[A goodbye is now written once, and edges tell of a denial](../../decisions/call-control/a-goodbye-is-written-once.md). The rest of this entry is from before that.

**Found by** a tester.

**How it showed.** A's user was denied, and B ended `refused`. The same command, with its state, then ended `peer_hung_up`, 4 times of 4. With a cell it did not.

**Cause,** probably. The state does not keep [the denial](bug-a-denial-was-reported-as-a-hang-up.md), and with one file the run ends before it has read A's record.

**A fix that has not been tried.** Save the other party's denial in the state.

**Tests.** Expected to fail: `endings/denial_forgotten.py` among [the findings' cases](../../../tests/outside/findings/README.md).
