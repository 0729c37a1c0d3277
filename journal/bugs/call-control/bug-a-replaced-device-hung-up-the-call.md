# A device that had never joined hung up its successor's call

Status: mended

**Found by** a tester.

**How it showed.** A joined on a device with no network, and then on a second. The first was hung up, and its network returned. It ended `superseded`, but both live parties ended `peer_hung_up`.

**Cause.** So that a hang-up needs no mailbox, `Control::handle_note` took one from any run that had no stream yet.

**Fix.** It does so at once only if no other run of that party is known. Otherwise that run must take over, or be the only one that is heard for 2.5 s.

**Cost.** While the mailbox is down, the hang-up of a party that has just restarted takes up to 3.5 s.

**Tests.** `a_device_that_was_replaced_before_it_ever_joined_…` and the next (the caller's stories), and `restarts/old_device.py` and `old_device_far.py` among [the findings' cases](../../../tests/outside/findings/README.md).
