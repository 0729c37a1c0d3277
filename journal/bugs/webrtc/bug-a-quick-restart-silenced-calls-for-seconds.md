# An edge with no standby at its site restarts at once, and WebRTC calls are silent for up to 6 s

Status: mended.

**Found by** a tester of the media path, in 0.3.0. [The report](../../experiments/the-media-path-under-cuts-and-restarts.md) has the method.

`quick_restart.py lone`, `quick_restart.py site`

**Promise.** "media flows again within 1 s after any single relay or link fails" (the brief). For `site`: "a whole site fails: a gap of up to 0.5 s with the library, and 1 s with WebRTC" (known-issues.md).

**Trigger.** A site's only relay is killed and started again within about 0.1 s. The next sites have three relays, and are 35 ms away. The package's unit waits 1 s, so this takes another supervisor, a script or a person.

**Seen.** `lone`: in five runs of five, 2 to 6 calls of 30 were silent for 1.5 to 5.9 s. At 15 ms it was 2 of 30, and none when the restart took 60 ms more. Started after 3 s: 0 of 30, longest gap 0.45 s. **0.2.1: 0 of 30 in both runs.**
With one relay at each next site it holds (0 of 30). `site`, where all three relays restart: 28 of 30 calls, for up to 6.3 s (control 0 of 30). 0.2.1 fails that too (30 of 30).
In the simulator the same befalls a party that has moved to its nearest site, if its credential names only one relay there (2 to 2.5 s). Two real runs of that held.

**Cause.** The watcher reports a restarted relay as failed for 1 s (`Detector::on_restart`). But `SiteWatch::on_verdict` and `on_pong` (`relay/src/site_watch/mod.rs`) overrule a sibling's verdict if the target has just been heard, which a restarted relay has.
So successors that are not the watcher don't take over, and the call waits for the party's next checks. For `Watched::Site` a restart is never noted at all.

**Proposed fix.** A verdict should say that it is a restart, which hearing the target does not refute. Or each candidate acts on its own trunk's `Restarted`, as `Agent::handle_restart` does for siblings only. That would cover the whole site too.

**Fix.** A restart is no longer disguised as a failure for a second, which hearing the relay refuted. It is news of its own. A candidate learns it from its own trunk, or from its site's watcher (`Local::Restarted`).
It strikes that relay from the lead's successors. If the edge has restarted, and no sibling of it is left there, the candidate takes its turn as if the site were dark. So a whole site's restart is covered too. `Detector::on_restart` and its timer are gone.

**Cost.** One new signal, which 0.3.0 ignores. Each restart of a neighbour makes a lane look once at each of its sessions.

**What is left.** In a site of over 16 relays the watcher has trunks to only some, so a restart of all of those at once is not seen whole. Parties on a floating address still wait for its heir.

**Tests.** `calls_go_on_within_a_second_when_all_relays_of_their_site_restart_at_once`, which had a gap of 1.7 s before. Among [the findings' cases](../../../tests/outside/findings/README.md): `failover/quick_restart.py lone`, `failover/quick_restart.py site`.
