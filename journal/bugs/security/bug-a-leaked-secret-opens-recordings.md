# A call's secret that leaks later opens a recording of the call

Status: no fix is possible

**Found by** reading.

**How it shows.** With the secret and a copy of what the store held, a new party reads a message of a call that has ended. Media keys derive from the same secret. WebRTC media has DTLS, and is not affected.

**Cause.** The parties exchange no keys of their own.

**Tried.** No fix was built. For stored messages none keeps the promises: a party that has yet to join, or has lost its state, must collect them with only its credential, which is just what the thief has.
Media could use an ephemeral exchange. That needs a new form of packet, a round trip after each restart, and a way to know that the other party is no older version, which a relay could otherwise claim.

**Meanwhile,** never log or keep a call's secret.

**Test.** `a_recording_of_a_call_opens_only_with_its_secret`.

**Closed** as a true limit: [thieves and forgers](../../decisions/testing/twelve-limits.md#thieves-and-forgers).
