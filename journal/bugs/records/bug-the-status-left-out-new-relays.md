# `status` and `trace` left out relays that the file lacked

Status: mended

**Found by** a tester.

**How it showed.** A colleague added two relays. With one dead, `status` said that all were ready, and `trace` did not find a call at the other.

**Cause.** They asked only the relays in the operator's file.

**Fix.** If a relay reports a newer directory with other relays, they go by that, and say so. It must be signed by the key in `publisher.pub`, since tokens are sent to its URLs. Otherwise they say that the file is behind, and `status` exits with 1. `publish --wait` and `deny --wait` go by the directory that was confirmed. All of them [keep the file's own URLs](../directory/bug-published-urls-replaced-the-operators.md). The dashboard and `route` still go by the file.

**Tests.** `the_status_has_the_relays_that_the_file_lacks`; the case `ops.py old-status`.
