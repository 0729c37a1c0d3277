# Tests passed without checking anything where root or namespaces were missing

Status: mended

**Found by** a tester, by reading.

**How it showed.** Five tests were seen to return early, and pass. One was `no_token_or_secret_crosses_the_network_in_clear`. So did all those of AF_XDP, and of firewalls.

**Cause.** Rust's harness can't skip a test once it runs, and hides what a passing test prints.

**Fix.** They call `skip::for_lack_of`. It writes the test's name past the harness's capture, and to a list that `scripts/test` prints last. Under `CI=true` it fails the test.

**Turned down.** `#[ignore]` is decided when the test is built, and the project forbids it. A filter for nextest would count them as skipped, but is a second list of tests, which can go out of date.
To fail them everywhere would make `cargo test` red for whoever is not root.

**Test.** `a_skipped_test_says_so_and_fails_under_ci` (skip).
