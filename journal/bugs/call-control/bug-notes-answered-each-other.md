# Two parties' notes answered each other without end

Status: mended

**Found by** a tester.

**How it showed.** A tester had both parties send a burst while the cell was down. Notes filled a thin uplink, and half the audio was lost.

**Cause.** Each waited for an echo, and asked for one in every note, even in an answer.

**Fix.** A note that only answers asks for none. Retransmissions still bring a new request.

**Test.** `two_parties_that_both_wait_for_an_echo_…` (the caller's stories).
