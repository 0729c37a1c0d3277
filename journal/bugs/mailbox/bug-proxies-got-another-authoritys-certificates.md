# Proxies were certified by an authority that was not their cell's

Status: mended

**Found by** a tester.

**How it showed.** Two operators ran `meshline fleet` with the lines of one new cell. The one whose file was not published later replaced both proxies. Every command succeeded, and no mail could be collected.

**Cause.** Each run had made its own authority, and nothing said which the cell had.

**Fix.** The record has a fingerprint of it. No proxy is certified by another, and `meshline fleet` says which files not to use. A cell that an earlier version founded has no fingerprint, and is not checked.

**Tests.** `no_proxy_is_certified_by_an_authority_that_is_not_its_cells` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/new_proxies.py wrong-authority`.
