# A forged check sent a WebRTC party's packets into another call

Status: partly mended

**How it showed.** A forger with a credential of its own sent checks with the victim's address as their source. The victim's packets then went to the forger's call.

**Cause.** An address was its party's for 8 s after a check, but a party's checks of one candidate can be 12 s apart. In the gap the relay challenged the address for the forger's leg, and the victim echoed, as any ICE agent does.

**Fix.** An address stays its party's for 20 s, which is longer than a party remembers a candidate.

A forger who comes **before** the victim's first check at a relay still gets the address there. The relay then sends its call's packets to the victim, whose SRTP rejects them, and refuses the victim's checks. No fix is possible at the relay: it does not know a party's ICE password, so no echo can name a call. Forger and victim send the same things from the same address, and only their order differs. To serve neither would let any forger cut a call. The forger has to learn the victim's port as the call begins.

**Cost.** A new party that gets the address and port of another call's party waits longer for the relays which that one used.

**Test.** `a_forged_check_takes_no_address_from_a_party_that_checks_slowly`, and `known_issue_a_forger_that_comes_first_takes_an_address`, in `crates/core/relay/tests/stories/abuse.rs`.
