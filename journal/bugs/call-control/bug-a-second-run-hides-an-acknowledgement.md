# A receiver that is run again after its end can hide an acknowledgement

Status: mended

[A goodbye is now written once, and edges tell of a denial](../../decisions/call-control/a-goodbye-is-written-once.md). The rest of this entry is from before that.

**Found by** a tester.

**How it showed.** The stores stalled, a message was printed, and its sender had the receipt and then went offline. The receiver ended settled, and was run once more. The sender returned, and ended with `unacknowledged: 1`, 8 times of 8. Nothing is lost, but an app that sends it again in another call repeats it.

**Cause.** [The fourth fix for settled ends](bug-settled-is-not-final.md). The second run replaces the record, and its goodbye is late. Its cursor covers the message, but does not show whether that came before the first end.

**Why that fix stays.** Without it a message can be acknowledged that its receiver ended settled without, which is worse.

**Untried fix.** The record's goodbye could keep the cursor with which its party first ended. That is a new field, which earlier versions would drop.

**Tests.** Expected to fail: `endings/rerun_hides_an_ack.py` among [the findings' cases](../../../tests/outside/findings/README.md).
