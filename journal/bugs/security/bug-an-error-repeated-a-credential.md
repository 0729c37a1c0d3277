# An error of the minting service repeated a whole credential

Status: mended

**How it showed.** A renewal had its credential as a JSON string, as a backend may have stored it. The error quoted the token and the secret, and backends log errors. No release had the fault.

**Cause.** serde quotes a string of the wrong type.

**Fix.** The quoted value is cut out. The field, the type and the place remain.

**Test.** `an_error_repeats_no_credential`, in `crates/runtime/cli/tests/fleet/minter.rs`.
