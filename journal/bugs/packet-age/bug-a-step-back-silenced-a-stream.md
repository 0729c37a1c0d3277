# A stream whose timestamps stepped far back was silent for a second

Status: partly mended

**Found by** a tester.

**How it showed.** A stock client's timestamps went back by 11 s while its numbers went on, as with a player that loops. It was unheard for 1.02 s.

**Cause.** [A packet with so old a timestamp](bug-an-overtaken-packet-was-taken-for-new.md) was taken for overtaken whatever its number, since numbers wrap.

**Fix** (`wire/src/uplink.rs`). The stream begins again at once if the number is just ahead, and the step is less than 32,768 packets at the stream's average pace.

**What is left.** A longer step, 11 minutes of audio, into timestamps that the stream has had. That packet may really have been overtaken, and must not be delivered late.

**Tests.** `a_stream_whose_timestamps_step_far_back_goes_on` (`wire/src/uplink.rs`), and `known_issue_a_step_back_of_a_whole_wrap_costs_a_second`, which is expected to fail. Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/streams.py step-back`.
