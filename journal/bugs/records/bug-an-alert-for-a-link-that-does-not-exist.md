# A sound fleet raises `MeshlineLinkDown` for two sites that have no link

Status: mended

**Found by** a tester.

**How it showed.** With `mbps = 0` between two sites, a real Prometheus raised that alert.

**Cause.** `links_from` (`daemon/src/admin/server.rs`) lacks the filter that `Relay::links` has.

**Fix.** The admin API and the metrics give only links that the directory has.

**Tests.** `no_figure_is_given_for_a_link_that_does_not_exist` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `upkeep/alerts_and_readiness.py unlinked`.
