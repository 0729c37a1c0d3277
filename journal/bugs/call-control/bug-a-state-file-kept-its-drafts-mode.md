# A state file could be readable by others, or be a device

Status: mended

**Found by** a tester.

**How it showed.** A `FILE.new` that existed gave its mode to the state file. `--state` on a named pipe hung.

**Cause.** The mode was set only when a file was created, and nothing looked at its kind.

**Fix.** The draft is made private before it is written, and anything but an ordinary file is refused.

**Test.** `a_device_is_refused_and_a_draft_…` in `state_file.rs`.
