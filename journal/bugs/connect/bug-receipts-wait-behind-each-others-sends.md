# Two apps with `--receipts` can stop each other for good

Status: open

**Found by** a tester.

**How it showed.** With a mailbox of one file, both apps sent twelve messages of 16 kB, and answered every `control` at once. Each got one message, and no more. No error came, and `{"hangup": true}` ended neither.
1,200 short messages did the same. Nothing that was acknowledged was lost. All twelve arrive without `--receipts`, or with a cell.
A cell only makes the window larger: in one run with 400 such messages each, 273 were acknowledged, and at most two had been delivered after ten minutes.

**Cause.** `obey_input` in `cli/src/connect.rs` reads its input in order, and waits in a `send` that finds no room. With one file, room needs the other app's receipt, which waits behind that app's own `send`.
[Pages have the same circle](../pages/bug-two-pages-that-answer-stop-each-other.md).

**Untried fix.** Go on reading while a `send` waits, and act on `done` at once. Past a bound on waiting messages, refuse with an error. An app avoids it by keeping under 128 KiB and 1,024 messages unacknowledged.

**Tests.** Expected to fail: `endings/receipts_wait.py` among [the findings' cases](../../../tests/outside/findings/README.md).
