# A recorded join could be replayed without the token

Status: mended

**How it showed.** After a host had been removed, an eavesdropper sent its old request again. `meshline enrol` listed the removed key, and published that directory.

**Cause.** The request had nothing fresh in it.

**Fix.** The host first fetches a challenge, which is good for a minute at that run of `enrol`, and seals it into its request. No request is taken twice. `meshline join` also has `--token-file`.

**Cost.** One more round trip. An older `meshline join` is refused.

**Test.** `a_recorded_join_lists_no_host_again`, in `crates/runtime/cli/tests/fleet/joining.rs`.
