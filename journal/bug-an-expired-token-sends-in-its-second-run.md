# An expired token sends and hangs up, if it is run twice with its state

Status: open

**Found by** a tester.

**How it showed.** A ringing party was run twice after `exp`. Its message was acknowledged, and its hang-up ended the call. Another hung up on `refused`, and both parties were then refused as `expired` with new tokens.

**Cause.** Not traced. What the refused run was told to send, and its goodbye, seem to be saved, and the next run takes them for carried over from a run that was let in.

**Still to try.** This is untried. Save neither a message nor a goodbye of an incarnation that no edge has let in.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/expired_again.py twice` and `endings/expired_again.py minted`.
