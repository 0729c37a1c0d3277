# An observer whose echo came first took a party's held packets

Status: mended

**Found by** a tester, who read [the holding of packets](../../decisions/clients/a-browser-changes-its-network.md#a-new-port).

**How it showed.** A WebRTC party spoke all the time, and its echoes took 30 ms. Another address sent copies of its audio just ahead of it, each from a new port, and echoed at once.
That address got 3 and 1 of the 500 packets for the party, in two runs on real relays, and the party lost them. With `161ee140` it got none. SRTP protects the content.

**Cause.** A packet from the old address made the edge decide at once. But it counted against the move only if it had arrived after the edge had *read* the copy.
Two packets that are read together fail that test. The edge then looked every 4 ms for the new address's echo, and no longer waited for the old one's.

The first test had missed it, because its observer's echoes were slower than the party's next packet.

**Fix.** No move is taken for true before the old address has had its round trip and 20 ms.

We could have let any packet from the old address refute the move. But after a true move, the last such packet can be read just behind the first from the new address, and the held packets would be lost.

**What is left,** from reading the code. If the party's network stalls for those 20 ms just as a copy comes, the observer gets its packets until it is heard again. It used to take 100 ms.

**Test.** `an_observer_who_echoes_sooner_than_the_party_gets_nothing`, in the relay's stories.
