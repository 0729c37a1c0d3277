# The example's SFU lost the voice of a user who joined again

Status: mended

**Found by** a tester.

**How it showed.** After one of Ada's rejoins she heard Bob, but he no longer heard her.

**Cause.** The SFU passed each connection's sequence numbers on under one SSRC. SRTP drops those that seem to go back.

**Fix** (`examples/sfu/main.go`). A seat's numbers and timestamps go on from one connection to the next, and the former connection is closed.

**Tests.** `the_example_sfu_numbers_a_seats_packets_on_when_its_page_joins_again`, and `pages/join-server.mjs rejoins` among [the findings' cases](../../../tests/outside/findings/README.md).
