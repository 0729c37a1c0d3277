# Callers fled from a stall to a site that was too small for them

Status: partly mended

**Found by** the second sweep, on seed 97100346.

**How it showed.** Lone relays of 16 Mbit/s stall for 40 ms. Callers moved to the next site, whose ledger then held 14.5 Mbit/s of 12.7. A call that no fault had hit lost video.

**Cause.** A wired caller leaves a lone relay after 50 ms of silence, and needs no grant. A video caller waits for 100 ms if its edge's callers would overfill the link to the fallback site. That left out the site's relays.

**Fix.** They count too (`edge/fallback_site.rs`). That seed now keeps every promise. On 24 others of its world, 91.8% of calls are usable, where 88.6% were.

**Cost.** If such a relay does fail, its video callers move 50 ms later, and their video waits for a grant.

**What is left.** Three callers without video still move on that seed, and the ledger then holds 12.76 Mbit/s of 12.71, so the sweep still fails it. A call that has moved may take room that backups hold, and those are revoked only after 2 s.
Having callers without video wait too changed nothing there, and was not kept. Seed 97100218 of the WebRTC sweep is also over by 3% after stalls, which was not traced.
The pinned world `requests-arrive-twice` is over by 12% in about one nudge of 16, just after both relays of one site have stalled. Its test allows none, so a change of timing can make it fail.

**Tests.** `a_caller_is_told_if_the_relays_of_its_fallback_site_are_too_small` (relay stories). What is left shows in `meshline sim sweep --first 97100346 --seeds 1 --realistic`.
