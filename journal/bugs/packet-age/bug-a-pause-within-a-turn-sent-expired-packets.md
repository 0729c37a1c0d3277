# A pause within a turn sent expired packets

Status: mended

**How it showed.** In the simulator, a pause of 400 ms at a full edge once delivered late packets to WebRTC parties. About 70 runs of `bench peak --sim`, each with one pause of 3 s, did not repeat it.
A *second* pause, 50 to 200 ms after the first, did: 8 of 12 random worlds with pauses of 300 to 600 ms delivered 2 to 153 packets late.

**Cause.** A lane that is behind reads several batches before it advances. The ICE agent checks a packet's age as it is read, and puts it in an outbox with its expiry.
A pause between the two left the check to the shell. The daemon makes it [as the packet leaves](bug-late-after-a-relays-pause.md), so real relays were not affected. The simulator's shell does not.

**Fix.** The relay drops what has expired when it writes out the agent's datagrams, and counts it as late (`forward/ice_agent.rs`). 120 such worlds, the first 12 among them, then delivered none late and none twice.

**Test.** `a_packet_that_expires_in_a_pause_is_not_sent`. Its world had 125 late packets before.
