# A fleet's record under faults, while its relays refuse calls

A tester recorded what clients sent and got back while relays and stores failed, and held that record to [the promises](../../tests/outside/PROMISES.md).
The relays' capacity was set so low that they refused calls throughout. The load is [that of the last check](a-fleets-record-after-packing-and-moves.md).

It found that [a standby which goes deaf keeps a party](../bugs/webrtc/bug-a-deaf-standby-kept-a-party.md).
