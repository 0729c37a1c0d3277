# A proxy with an empty certificate authority passed `--check`, and started

Status: mended

**Found by** a tester.

**How it showed.** `cell-N-ca.pem` was empty. `meshline relay --check` and a start both accepted it, though the proxy could trust no store.

**Cause.** The gRPC client skips what it can't parse, and is content with no authority at all.

**Fix.** The file must hold a certificate (`mailbox/src/tls.rs`). One endpoint that is listed three times was refused already.

**Tests.** `a_check_refuses_an_empty_authority_and_a_node_that_is_listed_three_times` (fleet).
