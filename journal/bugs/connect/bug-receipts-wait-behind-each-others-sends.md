# Two apps with `--receipts` can stop each other for good

Status: mended

**Found by** a tester.

**How it showed.** With a mailbox of one file, both apps sent twelve messages of 16 kB, and answered every `control` at once. Each got one message, and no more. No error came, and `{"hangup": true}` ended neither.
1,200 short messages did the same. Nothing that was acknowledged was lost. All twelve arrive without `--receipts`, or with a cell.
A cell only makes the window larger: in one run with 400 such messages each, 273 were acknowledged, and at most two had been delivered after ten minutes.

**Cause.** `obey_input` in `cli/src/connect.rs` reads its input in order, and waits in a `send` that finds no room. With one file, room needs the other app's receipt, which waits behind that app's own `send`.
[Pages have the same circle](../pages/bug-two-pages-that-answer-stop-each-other.md).

**Fix.** While a `send` waits, `connect` reads up to 16 MB ahead, and takes the receipts in that. Other lines keep their order. Two apps that each write more than that before their first receipt still stop each other.

**Tests.** `two_apps_that_give_receipts_…` (lab), and `endings/receipts_wait.py` among [the findings' cases](../../../tests/outside/findings/README.md).
