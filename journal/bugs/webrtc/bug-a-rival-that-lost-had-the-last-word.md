# A rival that had lost the election had the last word

Status: partly mended.

**Found by** CI, in the pinned world `late-behind-a-replay`.

**How it showed.** Call 40, from Almaty to Manchester, began while Manchester's only relay was paused. Party B heard nothing for 1.5 s, until it was moved home. That breaks promise 4.

**Cause,** by a trace of both legs. Almaty became B's edge. B then sent its handshake to a candidate at Dakar, which had heard of no edge, took over under an incarnation of its own, and was admitted too.
Almaty won the election, and took a new epoch so that A's edge would hear from it last. But one more leg state of Dakar's came 64 ms after that. A's edge did not compare the counts of two incarnations, and believed it.
A's audio then went from Almaty to Dakar and back, and was dropped as late. Packets kept coming, so neither edge looked for the other.

The race is old. The rule that [begins no set-up for a check that has waited](../admission/bug-a-rush-of-browsers-silenced-calls.md) probably made it likelier here: Manchester dropped B's two checks as it woke, and B's best candidate that had answered was then Dakar's. No build without that rule alone was run.

**A wrong guess.** That B's browser had turned to its home relay while its edge stayed at Almaty.

**Fix.** An edge remembers which incarnation of the other party was last replaced. For 5 s it ignores that one's leg state, if the party is a WebRTC client and the count is below the known edge's. The election orders admitted edges by the same count. A call that has had one incarnation is not touched.

| of the world's first 24 nudges | before | after |
|---|---|---|
| call 40 has a gap of over 1 s | 2 | 0 |
| call 40 breaks promise 4 | 2 | 1 |
| its gap on nudges 0 and 13, ms | 1,574 and 1,664 | 72 and 193 |
| call 39 breaks it, which is a known issue | 5 | the same 5 |

**What is left.** A rival's first word as an admitted edge is still believed, since a party that has begun anew also has a low count. Media then goes astray until the rival has yielded, for about one round trip between the two. On nudge 13 that costs call 40 ten of its 111 packets.

**Test.** `a_rival_that_has_lost_the_election_does_not_draw_the_other_partys_media_back`, in the relay's stories. What is left shares its world, and its expected failure, with `known_issue_a_call_is_degraded_beside_that_replay`.
