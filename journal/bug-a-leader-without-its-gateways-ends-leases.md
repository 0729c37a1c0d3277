# A leader that loses only a link's gateways stops the far site's new calls

Status: open

**Found by** a tester.

**How it showed.** The leader of a site of eight lost the four gateways to Paris, and nothing else. All of Paris failed `/readyz`, and calls there were refused for `capacity`. It came with [the fix for parts of a large site](bug-part-of-a-large-site-kept-its-lease.md).

**Cause.** A leader advertises a link as down when it hears none of its gateways, though its siblings still do.

**Still to try.** This is untried. Let a sibling that hears a gateway pass its reading on, before the leader gives the link up.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/split_site.py leader`.
