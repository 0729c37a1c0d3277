# One expired fragment stopped the messages of every later run

Status: mended

**Found by** a tester.

**How it showed.** A rang, and its process ended. After the retention both parties joined with new tokens. The cell acknowledged A's new messages, and B got none. A message that A carried over did not come either, and an expired goodbye of an earlier run passed for a lost message.

**Cause.** `Control::read_on` left an earlier stream only where it was empty, and an expired fragment is not. But nobody can fill that gap once a later stream has taken over.

**Fix.** The receiver reports `Expired`, notes the *gap* in its cursor, and goes on to the next stream. While a gap is open, every run has that error, none has `peer_hung_up` or ends settled, and the sender does not take a later receipt for one of the lost message.
A gap is closed if the next message is sure to be the one that was missing. A tester found that this first missed a resumed run's first message (`restarts/gaps.py`). It still does if the sender has ever lost its state, and the call then ends unsettled. A goodbye that is copied to a later stream says where the earlier ones' messages end, so its own expired fragments are no gap.

**Cost.** One write at a gap. The gap was first kept beside the cursor, [where 0.2.0 overlooked it](bug-an-earlier-version-overlooked-a-gap.md). `Expired` also comes for a message that a later stream then brings.

**Tests.** `expiry.rs` (the caller's stories), and `restarts/retention.py` among [the findings' cases](../../../tests/outside/findings/README.md).
