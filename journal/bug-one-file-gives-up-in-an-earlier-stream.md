# With one file, a receiver leaves before stored messages, and ends settled

Status: open

**Found by** a tester.

**How it showed.** The receiver got `MayBeRepeat` for the first message, then nothing, and left after 0.4 s.

**Cause.** `read_on` (`caller/src/control/mail.rs`) sets `peer_leaving` when it has given up on a fragment, even one of an earlier stream.

**Still to try.** This is untried. Give up only in the sender's last stream, there and in `has_collected_all`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/behind_a_gap.py` and `endings/behind_a_gap.py state`.
