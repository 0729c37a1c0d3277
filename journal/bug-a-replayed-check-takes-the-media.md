# One recorded check took a WebRTC party's media away

Status: partly mended

**How it showed.** An observer replayed one check from its own address, echoed the challenges, and sent junk. The party heard 1 of 500 packets, or half if this was done at another of its candidates.

**Cause.** The edge sent to whichever validated address had last sent anything.

**Fix.** The observer can add a path, but can't make the party fall silent. So the oldest path on which the party still sends is kept, and never evicted. A replayed check also names the socket that sent it, so while a newer path of one socket is preferred, the older is challenged every 40 ms, and kept while it answers. That covers a muted party. A newer path that the party prefers is tried once in 8 s, for 600 ms at most.

**Still open:** a relay at which the observer's path is the oldest, or the only one. That is one which the party does not check, or had not checked yet. It takes the observer for a party that has moved, and it and the real edge take the call from each other every 300 ms. A relay where the party has never stayed for a second now does that only once in 8 s, after three times. The party then hears 436 of its first 500 packets, and not 241. But the observer can use many relays, and keeps a party that sends nothing. Such a relay also offers itself as a successor, and when the edge dies it takes over on the observer's echo.

**Tried and undone.** Only the real edge knows better. So a relay asked the edge before it took over unbidden, and the edge kept a party that still answered there. In the stories the party then heard at least 490 of 500 packets, muted or not. But real browsers that had reloaded failed to connect again: in 2 of 2 runs, and in 1 of 4 once the relay no longer waited for a further packet. That last failure was not traced, and under load the same test also failed without the change. One pinned world, `webrtc-shaper-on-a-long-path`, failed with it. What the party sends while the relay asks is lost, so the next thing to try is to hold it. Counting distinct checks would not do, since an observer can record many.

**Cost.** When a party moves by itself, the edge follows up to 100 ms later. One that moves by itself to the same candidate a fourth time in 8 s, never having stayed there, has to wait.

**Test.** `an_observer_that_replays_a_check_does_not_take_the_media_away`, `an_observer_at_a_relay_that_the_party_does_not_check_is_soon_ignored`, `known_issue_an_observer_answers_for_a_party_whose_edge_dies`, and `known_issue_an_observer_draws_media_to_a_relay_that_the_party_does_not_check`, in `crates/core/relay/tests/stories/abuse.rs`. Real browsers change their address in `clients/js/test` and `tests/outside/networks`.
