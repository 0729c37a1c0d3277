# `meshline connect` hung when its errors went to a closed pipe

Status: mended

**How it showed.** After `meshline connect … 2>&1 | app` lost its app, it ran on for ever and held the state file's lock, so the call could not be resumed.

**Cause.** Writing the error panicked. The panic then waited for the thread that reads media, which waited for the bridge to be closed.

**Fix.** Errors on standard error are ignored, and any panic closes the bridge.

**Cost.** None.

**Test.** `connect_exits_when_its_output_and_its_errors_go_to_a_closed_pipe`, in `crates/runtime/cli/tests/lab/connect.rs`.
