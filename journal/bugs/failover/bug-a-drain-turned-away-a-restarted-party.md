# A drained relay turned away a party of a call that it was keeping

Status: mended

**Found by** a tester.

**How it showed.** A site was drained while its only fallback site was down, so its calls stayed. A party that restarted without state was refused as `unreachable`, in 8 calls of 8. If the next site was far, it was moved there instead.

**Cause.** A drained relay sent away every caller that had just connected, before it looked for a reservation of that leg.

**Fix.** It does not send away a party whose last run it was still the edge of, and whose reservation it keeps (`edge/drain.rs`). That call then moves in its turn, like any other.

**Cost.** None is known. A party without state whose edge has died too is still taken for a new call there.

**Tests.** `a_party_that_restarts_without_state_rejoins_its_call_at_a_drained_site` (relay stories), and the case `upkeep/turned_away.py`.
