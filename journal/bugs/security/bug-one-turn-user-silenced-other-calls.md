# One TURN user silences other people's calls

Status: mended.

**Found by** a tester of the design of the stock clients' code, in 0.3.0. [The report](../../experiments/a-review-of-the-stock-clients-code.md) has the method.

`SECURITY.md` says that a TURN credential "takes nothing from admitted ones". But `user_mbps` counts only data, and nothing limits a user's requests: `may_change` is charged only on a floating address.
A CreatePermission for 64 of the fleet's relayed ports has under 900 bytes and costs the lane about 0.1 ms. Each port makes a new `Pair`, with a formatted and hashed name, and evicts another (`note_named`).

`turn_requests.py user`: one allocation sends those for 6 s, beside an admitted call of 300 packets each way.

| by | Mbit/s | the admitted call | a new call |
|---|---|---|---|
| UDP | 100 | 127, 288 and 268 lost; longest gaps 0.2, 5.8 and 3.5 s | no answer |
| UDP | 60 | 90 lost; 1.3 s | no answer |
| TCP | 50 to 67 | none lost; gaps of 138 to 164 ms, in three runs | 508 |
| either | 20 | unharmed; the lane is 43 to 46% busy | admitted |
| control: as many bytes of ChannelData | 100 | unharmed; the lane is 4 to 7% busy | admitted |

By TCP **the whole lane stands still for 129 to 152 ms at a time,** trunks included. `Worker::obey` runs 1,024 messages however long they take, while `read_clients` stops after 5 ms.
In a fourth run, with a build on the same cores, the turn took 356 ms and the gap 364. A connection with no credential did no harm, at up to 300 Mbit/s.

Mend: a bucket of requests for each user, and `MAX_READ_TIME` in `obey`. A permission is for an IP address, so `note_named` should also keep only a port and a time, and make the `Pair` on first use.

**Fix.** Each user has a bucket of requests, by their bytes, since the cost follows the length: 20 kbit/s for each allocation of its quota, or some 1,200 usual requests a second.
It is charged after the credential is checked, so that nobody can empty it by forging the user's address. Beyond it a request by UDP is dropped, and one by TCP gets 486.
Requests without a credential from an allocation's address were answered without limit, and now get 100 replies a second. A lane reads its connections' messages for no longer than its datagrams.

At 100 Mbit/s, by TCP or by UDP, the admitted call now lost none of 300 packets, its longest gap was 32 ms, and a new call got in. The lane was 25% busy, with reading and checking.
`note_named` still makes a `Pair` for each port, which the bucket makes harmless.

**Tests.** `a_users_requests_are_served_at_a_bounded_rate_which_is_not_another_users`, and the story after it. Among [the findings' cases](../../../tests/outside/findings/README.md): `seams/turn_requests.py user`, `seams/turn_requests.py user --udp`.
