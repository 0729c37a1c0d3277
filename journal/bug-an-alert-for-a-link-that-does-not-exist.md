# A sound fleet raises `MeshlineLinkDown` for two sites that have no link

Status: open

**Found by** a tester.

**How it showed.** With `mbps = 0` between two sites, a real Prometheus raised that alert.

**Cause.** `links_from` (`daemon/src/admin/server.rs`) lacks the filter that `Relay::links` has.

**Still to try.** This is untried. Use that filter.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/alerts_and_readiness.py unlinked`.
