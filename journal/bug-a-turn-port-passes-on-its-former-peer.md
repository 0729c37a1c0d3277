# A client that sends to an allocation that has ended reaches the port's next owner

Status: open

**Found by** a tester.

**How it showed.** The next owner, which had never named the sender, got 294 of its packets in 5 s. The case leaves the server only four ports.

**Cause.** In `turn/src/overlay/pair.rs`, only a `Note::Here` sets `met`. Until then, and after a refusal, each hello is for any incarnation, and is repeated every 10 s. A permission is for a whole IP address.

**Still to try.** This is untried. A hello that names no incarnation should be good only for an allocation that existed when the pair was made. Put the pair's age in it.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/turn_wrong_party.py next-port`.
