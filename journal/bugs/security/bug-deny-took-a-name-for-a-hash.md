# `deny --undo` and `trace` took one user's name for another's hash

Status: mended

**How it showed.** A user chose Ada's hash as their name. Undoing their denial lifted hers too, as in `61ee3f41`, and `trace --user` printed her calls as theirs.

**Cause.** `--user` tried 16 hexadecimal digits both as a name and as a hash.

**Fix.** `--user` takes only names, and both commands have `--user-hash`.
Taking the word as a hash only if no such name is denied would have kept the released form. But an undo that is repeated would then still lift Ada's denial.

**Cost.** `deny --undo --user HASH`, which `61ee3f41` documents, now changes nothing, and fails with a message that names `--user-hash`. The changelog says so.

**Test.** `a_user_whose_name_is_anothers_hash_lifts_no_denial_of_theirs`, in `crates/runtime/cli/tests/fleet/procedures.rs`, and the first test of `history.rs` beside it.
