# One long message on a thin uplink stops audio, and may never arrive

Status: open

**Found by** a tester.

**How it showed.** An uplink of 128 kbit/s with a queue of 1 s carried the audio without loss. One message of 16 KiB stopped it for 3 to 22 s in 16 calls of 18, and in 6 the message had not come after 40 s.

**Cause.** `Pace` (`caller/src/control/post.rs`) has a fixed rate and a burst of 42 kB. Notes and puts bypass the last mile's queues, and their retransmissions are not charged. A late receipt sends all fragments again, and to the mailbox too. The full queue makes the edge seem silent, and each return calls `Control::online`, which resets every backoff.

**Still to try.** This is untried. Give fragments a congestion window that counts notes and puts together, is halved at a timeout, and outlasts `online`. Queue them behind audio, as video is. The edge's side of a downlink needs the same.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `control/thin_link.py uplink`.
