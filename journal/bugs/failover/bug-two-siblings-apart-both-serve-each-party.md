# A site's two relays lose each other: both serve each WebRTC party, and calls over a long link lose half their audio

Status: partly mended.

**Found by** a tester of the media path, in 0.3.0. [The report](../../experiments/the-media-path-under-cuts-and-restarts.md) has the method.

`pair_apart.py long-link`

**Promise.** Promise 1, for one link. known-issues.md admits a split site only "unless the link is a mesh", and this is a mesh. The project's judge breaks `recovery` for it ("but for a trickle of audio").

**Trigger.** Tokyo has two relays, which lose each other both ways. Both still reach Paris (RTT 130 ms) and all parties.

**Seen.** 16 of 16 calls lost 45 to 52% of the audio towards Tokyo for as long as the cut lasted, in both runs. Each party changed its edge 84 to 129 times in 12 s. No packet came twice. With no cut, with a cut one way, or at an RTT of 100 ms: no call lost over 3%. 0.2.1 loses the same half.
Calls within the site flap likewise, at any distance, and lose 10 to 13%. At a site of three, a relay that can't hear its siblings cost 12 calls of 24 between 5 and 39% for all of 12 s, with gaps of 1.3 s in two; those were calls whose two parties had different candidates.

**Cause.** Over 115 ms a call is braided over both far gateways (`Link::far_gateway`). The one that is not the named edge can't hand its strand on: `pass_round` needs a third sibling. And each relay takes the other for dead and keeps bidding, since no lead gets through.

**The tester proposed.** Let signals and packets between siblings go round by another site when there is no third relay. Failing that, a gateway that has lost its siblings tells the far end to stop braiding, as a large site's does with `Leaving`, and the far edge tells the loser of the higher epoch.

**Fix.** A relay that carries media and has lost all its siblings says so in its load report, and far gateways then stop braiding. It costs one field, which 0.3.0 ignores.
A first try did nothing: the field before it was left out when empty, and fields are known by their place.

**Result.** On real processes none of the 16 calls lost audio. Their parties still changed edge 16 to 106 times.

**Left.** No lead gets between the two relays, so both may still serve a party, and calls within the site still flap. Sending signals round by another site would not be enough, since each relay would still take the other for failed.

**Tests.** `a_sites_two_relays_that_lose_each_other_are_each_sent_only_their_own_calls`, in the relay's stories, heard 100 packets of 200 without the fix. Among [the findings' cases](../../../tests/outside/findings/README.md): `failover/pair_apart.py long-link`.
