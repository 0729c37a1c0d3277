# After its token had expired, a page that was away for 25 s never had audio again

Status: partly mended

**Found by** a tester.

**How it showed.** A tester let an admitted call outlast its tokens, and took one page offline, reloaded it or opened a new tab. Audio did not return, or the call was refused.

**Cause.** Relays drop a party's ticket with its ICE session, after 20 s, and a page holds none itself.

**Fix.** Edges already vouch for the token of an admitted page for two minutes. An expired token that is vouched for now counts as having come in time. If no edge knows it, the app gets an `error`.

A stock WebRTC party has no socket. So its edge now remembers for two minutes that an admitted party fell silent there (`ice/src/page.rs`), and admits it anew, even if its issuer was removed. It [keeps that on disk](../webrtc/bug-an-old-webrtc-call-dies-with-all-its-candidates.md).

**Not covered.** A party that is away for longer, or whose edge loses its disk meanwhile, needs a new credential.

**Tests.** `a_party_that_was_away_after_its_credential_had_expired_can_come_back_for_two_minutes`, `a_party_that_is_away_after_its_expiry_can_come_back_though_its_edge_has_restarted` and `known_issue_a_party_that_is_away_after_its_expiry_is_forgotten_with_its_edges_disk` (relay stories), `a_page_that_came_in_time…` in `crates/core/relay/tests/stories/pages.rs`, and "a page is told if its token has expired…" in `clients/js/test/joining.test.mjs`. The vouching at a new socket was checked only with the tester's script.
