# A user's name within the stated limit was refused

Status: mended

**How it showed.** A name of 256 quotes got 400, since the token would be too long. `openapi.json` allowed any 256 bytes. No release had the fault.

**Cause.** A token is JSON, where a quote takes two bytes, and a control character up to six.

**Fix.** The limit counts those escapes. `openapi.json` says so, and the error names the field. Such names are still refused, since a token must fit one datagram.

**Test.** `a_bad_request_is_told_what_is_wrong`, in `crates/runtime/cli/tests/fleet/minter.rs`.
