# While the cell was down, a sender with a full window was never woken

Status: mended

**Found by** a tester.

**How it showed.** A tester sent twenty long messages with the stores down. Ten came.

**Cause.** `send_message` waited for an event. Receipts make room, but `Acked` waits for the cell.

**Fix.** The call's thread wakes it when there is room.

**Test.** `receipts_wake_a_sender_…` (the library's tests).
