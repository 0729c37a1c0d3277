# A renewal took another call's secret

Status: mended

**How it showed.** The answer was 200, with a credential that carried no media. No release had the fault.

**Cause.** The service keeps nothing, and a token said nothing of its call's secret.

**Fix.** A drawn name is 96 bits of an HMAC under the secret, and a checksum of 32 bits that marks it as such. A new claim would also do, but would lengthen the token more, and change its format.

**Cost.** A name has 32 digits, where it had 24. A call whose name the app chose can't be checked.

**Test.** `a_token_is_not_renewed_with_another_calls_secret`, in `crates/runtime/cli/tests/fleet/minter.rs`.
