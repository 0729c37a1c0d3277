# `connect` counted packets that it dropped, printed after `ended`, and took port 0

Status: mended

**Found by** a tester.

**How it showed.** Packets of 65,508 to 65,535 bytes vanished and were counted as received. Errors about the input followed `ended`. `--audio-out 0` spun, and cost video.

**Cause.** `EMSGSIZE` passed for success; the input's thread could still print; port 0 is how a late packet is stopped.

**Fix.** Such packets are counted in `too_large_dropped`. The output stays locked after `ended`. Port 0 is refused.

**Tests.** `a_packet_that_is_too_large_for_a_datagram_is_counted_as_dropped`, `input_that_is_non_blocking_is_no_hang_up_and_nothing_is_printed_after_ended` and `media_can_not_be_sent_to_port_zero` (lab).
