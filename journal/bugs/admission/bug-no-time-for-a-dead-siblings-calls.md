# Relays had no processor time for a dead sibling's calls

Status: partly mended

**How it showed.** In the `starved` world, with 6% of a core for each relay, all 130 calls were admitted. When an edge died, calls that it had never carried lost their video, on every seed.

**Cause.** There were four.
- The simulator never told a relay with a `core_share` how busy it was, so the rule that keeps time for a sibling was not in play.
- That rule took the least of a second's readings, and so missed the calls admitted during that second.
- After an edge dies, its callers and those whose standby it was all dial again. Handshakes were put off only once video was already being dropped.
- Video was dropped by hash, from bystanders as much as from the calls that had fled.

**Fix.** The simulator reports as the daemon does. Each reading is scaled by the bandwidth reserved since. Handshakes wait whenever input is 70 ms behind. While a sibling is down or only just back,
the first half of all shedding falls on callers that lost their edge.

**What it cost.** That world now admits about 85 calls, where it admitted 130. A relay that is 70 ms behind answers no hello until it has caught up.

**What is left.** A survivor that gets 20 callers where the other gets 11 can still fall behind: on one seed of four, audio had gaps of 220 ms. After later changes of timing, seeds 3 to 20 pass, and 7 of the next 60 break promise 4. With real tokens 2 of 36 do. In both, the gaps come a second after the dead relay has *returned*, when callers leave survivors that have fallen silent for a moment; one had admitted 106 calls where most admit 85.
A relay could count the callers whose standby it is. The rule still takes a site's relays to be equally busy, and keeps no time for backups or for callers that flee a dark site.

**Test.** `relays_keep_the_time_to_take_over_from_a_sibling_and_refuse_the_rest`, in `sim/tests/starved`. A second test looked for a seed on which one survivor gets too many callers. Once overloaded relays [said so](../../decisions/admission/a-relay-that-falls-behind.md), it found none in four minutes, and the first test took over its first seeds. That search was too short: seed 175 still broke promise 4 at `7a539f23`. The older tests there now raise `most_busy`, so that they still overload their relays.

**Since then** the rule [counts the failover itself](../../decisions/admission/admitting-against-the-burst.md), and siblings that have more callers. That world admits about 70 calls. The survivors' shares are still taken to be equal.
With that rule promise 4 held on all of seeds 3 to 700, so no test is expected to fail. Three of them (308, 346 and 400) admit only 62 or 63 calls, where the test asks 65 of its own seeds.
