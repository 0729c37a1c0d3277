# A forged check sent a WebRTC party's packets into another call

Status: no fix is possible where the forger comes first. Where the victim does, it is mended.

**How it showed.** A forger with a credential of its own sent checks with the victim's address as their source. The victim's packets then went to the forger's call.

**Cause.** An address was its party's for 8 s after a check, but a party's checks of one candidate can be 12 s apart. In the gap the relay challenged the address for the forger's leg, and the victim echoed, as any ICE agent does.

**Fix.** An address stays its party's for just over twice the longest gap between its checks, from 8 to 20 s, and for at least 13 s until it has shown its pace. With one and a half times, one lost check let the forger in again. A flat 20 s was tried first. It locked out a newcomer behind the same NAT for longer than Chromium tries. So did the newcomer's own echoes, which counted as the old party's, and no longer do.

A forger who comes **before** the victim's first check at a relay still gets the address there. The relay then sends its call's packets to the victim, whose SRTP rejects them, and refuses the victim's checks. No fix is possible at the relay: it does not know a party's ICE password, so no echo can name a call. Forger and victim send the same things from the same address, and only their order differs. To serve neither would let any forger cut a call, and would come too late: the victim echoes as soon as its port is open, so the packets can flow before its first check shows that there are two. The forger has to learn the victim's port as the call begins. And whoever knows that port, and can forge sources, can send the same packets there in the relay's name, without any relay. The victim's own packets do not cross, since it sends none to a relay that has not answered it.

We tried for an echo that names a call all the same. Chromium and Firefox were each sent six challenges: bare, with their own user name, with another call's, and with a stranger's, with and without a signature.
Both answer 400 to all that are unsigned and 401 to all that are signed, in the same words. So a challenge proves that the address is reachable, as every one does before media goes there, and can prove no more.

**Cost.** A new party that gets the address and port of a young call's party waits up to 13 s, and not 8. After one whose checks were over 7 s apart it waits 15 to 20 s, which is too long for Chromium.

**Test.** `a_forged_check_takes_no_address_from_a_party_that_checks_slowly`, `a_forged_check_takes_no_address_from_a_party_that_has_lost_one_check`, `an_address_that_its_party_has_left_is_soon_free_for_another`, and for what is left `a_forger_that_comes_first_gets_nothing_of_its_victims_and_keeps_the_address_only_until_the_victims_next_check`, in `crates/core/relay/tests/stories/abuse.rs`.

Tests of the limit: `a_forger_that_comes_first_gets_nothing_of_its_victims_…`.

**Closed** as a true limit: [thieves and forgers](../../decisions/testing/twelve-limits.md#thieves-and-forgers).
