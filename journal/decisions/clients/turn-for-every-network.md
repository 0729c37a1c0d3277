# TURN for every network

A tester tried twenty situations from public reports of other TURN servers, and coturn's `turnutils_uclient` in 23 modes. coturn 4.6.1 delivered everything in 22, and Meshline in 16, and now in 19. [Admission](admitting-a-turn-call-when-it-is-used.md) and [takeovers](a-turn-call-keeps-its-place.md) were the large faults. These were the rest.

| what failed | the change | what was left |
|---|---|---|
| An SFU's key frames of 200 packets at 1 Gbit/s: none of 10 came whole, and 6 to 8 through coturn. A relayed port had the kernel's default buffer, for 92 packets, and its drops were not counted | It asks for 512 kB. Drops are read from the kernel whenever a port has a backlog | Reading them at each scrape would be 4,096 system calls on a worker's thread. The trial's 1 MB doubles what a flood can pin |
| The same over TCP, on a line of 20 Mbit/s: 35% lost, since the queue held 64 messages | It holds 1,024, and drops each packet when it is late. Answers have their own | A longer channel alone would keep a stalled client's stale packets, and refuse the fresh ones |
| A caller with only IPv6 was given no server | `{ipv6}` in the minting service's URLs, and in its defaults | |
| An allocation of IPv6 got 440 | A relay with a second address gives one there. The overlay still knows it by the first address, so only the server's two ends translate | One allocation with both families |
| Port 443 showed the self-signed certificate, though `[turn]` had one | `[tcp]` takes that if it has none | |
| A party behind a strict firewall could not reach its ICE edge through the fleet's TURN, and could through coturn | A lane's port is a peer, for STUN, DTLS and RTP alone | `allow_peers` did it too, but opened every port of the relay. Any bytes would let a user start trunks' handshakes from the relay's address, which lanes ration |
| A channel to a relay's other ports was granted, and its packets dropped | 403 | A permission is still granted, since it is for the whole address |
| `name:expiry` got 401 | It is read as coturn reads it | It can have no terms and no signature |

Two modes still lose packets. A client that starts at 1.6 or 4 Mbit/s, with no video in its name, loses 1 of 1,200 and 129 of 3,000 before its reservation has caught up. Asking sooner for data that is not RTP only took the second from 152.

No real client was seen to meet the tester's other mismatches, which were left: ADDRESS-ERROR-CODE, clients of RFC 3489, DONT-FRAGMENT, and TCP to peers.
