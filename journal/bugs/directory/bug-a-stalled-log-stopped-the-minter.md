# A minter or a store whose log could not be written hung or crashed

Status: mended

**Found by** a tester.

**How it showed.** With a stalled reader of its standard error, the minter went on minting for a denied user. With none, it exited with 101. A store did the same, and its cell acknowledged nothing.

**Cause.** They and the registrar logged on the calling thread, and etcd inherited the store's standard error. SIGHUP ended each of them, and the sidecar and the dashboard too.

**Fix.** All log as the relay does, through a queue that drops lines when it is full. etcd's lines pass through the store's log. A service that fails waits 2 s at most to print why.
Services ignore SIGHUP, unless they log to a terminal: a registrar must not stay open when its terminal has closed.

**What it cost.** Their lines now have the relay's form, with a time, a level and a target.

**Tests.** `cli/tests/fleet/logs.rs`, `cli/tests/store/logs.rs`, and the minter's `it_follows_a_denial_whatever_its_logs_reader_does`. The case is `directory/a_log_that_fails.py`.
