# A fleet that started together on tight processors did not come up

Status: mended

**Found by** a tester.

**How it showed.** 96 relays on three cores were not ready in 30 s, in 10 runs of 10. They took 13 s before [the fix for slow relays](../failover/bug-calls-go-back-to-a-slow-relay.md).

**Cause.** Once round trips pass 100 ms, each look at a neighbour compares it with all the others, and worked out every measurement of each. So hosts that were late got more work.

**Fix.** The comparison reads only the round trips. It decides as before, and the fleet was ready in 14 s.

**Tests.** The story `link_state_storm` of [the outside check](../../../tests/outside/README.md). The cost is one of processor time, which `scripts/test` does not judge.
