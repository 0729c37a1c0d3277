# A goodbye overtook its stream's messages, after one file had gone back

Status: mended

**Found by** a tester.

**How it showed.** A joined without state, sent and hung up, just as the mailbox's relay came back with an old disk. B printed `peer_hung_up`, and then 12 messages.

**Cause.** The file had no record, so A's first write took the lowest turn, with a goodbye after its messages there. B was reading a stream with higher slots, and `Incoming::close` asked only whether its cursor was past the goodbye's slot. A then heard of that stream, took a later one, and sent the messages.

**Fix.** A recorded goodbye has its turn only when the cursor is in its own stream. The event also [waits for the message that it names](bug-a-hang-up-came-without-the-last-message.md).

**Tests.** `last_words_come_before_the_goodbye_though_one_file_has_gone_back` (the caller's stories), and `restarts/last_words.py` among [the findings' cases](../../../tests/outside/findings/README.md), which is a race.
