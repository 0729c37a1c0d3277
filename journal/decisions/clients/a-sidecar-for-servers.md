# A sidecar for media servers

**The problem.** No SFU, recorder or bot could be a party. An ICE-lite server sends no checks, and an edge waits for them. Full stacks other than libwebrtc connect, but no standby can move them, so they die with their edge.

**The choice.** One process beside the server, with two UDP ports for each party. Towards the server it is a full ICE agent. Towards the overlay it behaves as libwebrtc does. [The manual](../../../docs/use/sidecar.md) says how to use it.

## What it is to the overlay

| option | for | against |
|---|---|---|
| The library's caller, with SRTP as its payload | It detects a dead edge itself, replays what that lost, and knows each packet's age | A browser can't read what it seals, so edges refuse the call as `incompatible`. Edges would need a third kind of leg, with ICE's dating, shaping and custody on a trunk. Each packet is encrypted once more, and each party probes its standby twenty times a second |
| The modelled browser's ICE agent, as it is | No new logic | It models libwebrtc's faults too. It forgets a candidate after 15 s, takes 3 s to reach all seven, and matches no answer to its check |
| **An ICE agent of its own, on the model's STUN code** | Relays need no change, and the election and custody are those that browsers use | It loses what a browser loses with its edge, about four packets each way |

The model's code for checks, answers, echoes and candidate lines moved into `core/sidecar`, and the model now uses it from there. Only the schedule of checks is separate, since the model's must stay libwebrtc's. The first option was not built, so it has no figures.

## Smaller choices

| question | choice | why |
|---|---|---|
| One port for a party, or two | two | The server's is then on loopback, out of the network's reach. One port [saves 1%](../speed/what-a-sidecars-packet-costs.md) |
| Which ICE role | controlling, with a tie-breaker that always loses | ICE-lite needs a controlling peer, and any other server keeps the role that it has |
| Late packets | drop what has waited 30 ms, or 50 on the way up | The sidecar can't tell a packet's age, and that is the stall that edges allow for. The price: a host that stalls for 100 ms loses three or four packets that were probably in time |
| A restart | a file for each party, with its ports and addresses | Neither the server nor the edges see a change, and the app does nothing. Six kills in the example left gaps of 82 to 151 ms |
| A removed party's ports | kept until its server has been silent for 30 s | A server on one port goes on sending there, and the next party would pass that into another call |
| The API | a Unix socket | File permissions guard it, and no page can reach it. On loopback it refuses `Origin`, `Sec-Fetch-Site` and a foreign `Host` |
| Pages | `joinServer`, with the app's own signalling | A server can't speak the pages' sealed protocol, and a copy of that in Rust would be some 1,800 lines. An SFU has signalling already. The page's negotiation, failover and sockets are reused |

## What was wrong at first

- **A bid was taken for admission.** An edge also sends one while the call waits. A party was then shown as `admitted`, and would have kept trying after a refusal. Now only a packet of the other party counts.
- **The answer to a server's check used up its anti-amplification budget.** The sidecar's own check could then not be sent, and a controlled server that had no listed candidate and was content with one answer never connected. Now the check goes first, and the answer is owed.
- **A forged check could change the role,** and so end the call after 30 s, if its sender knew the password. Now only an address with consent can, once there is one.
- **The role was not saved,** so after a restart a controlling server that sends no 487 was never reached.

## An SFU is not a browser

Edges assumed one stream of audio, and a few of video. In virtual time:

| what an SFU does | before | change | after |
|---|---|---|---|
| sends several streams of audio in one call | All but one were best effort. Of 8, 12 and 20 streams, 78, 52 and 31% arrived, whatever the token allowed | further streams count towards the reservation of video, and get its class (`ice/rate.rs`, `forward/flow/policer.rs`) | all of 12 |
| sends over eight streams | They pushed each other out of the edge's tables, so none was dated. With a last mile of 270 ms, 12 streams lost 4 packets | a live stream keeps its place, and 64 are classified (`rtp`) | 12 and 40 streams lose none |
| sends one SSRC in many calls | The edge [took it for another party's](../../bugs/webrtc/bug-a-transferred-stream-is-taken-for-a-newcomers.md) until the next check: three calls lost 78 packets | the sidecar follows a stream's first packet with a check | at most 3 |

Without `video_kbps`, a call still carries about six streams of audio, and five of them as best effort. A call's record follows only one.

## The example

Three Chromium browsers, and an ICE-lite SFU on pion, in a lab of twelve relays on eight shared cores. A gap is timed in the page, between two packets of one voice, so it has crossed two calls.

Six kills of the SFU's edge left longest gaps of 86, 101, 120, 177, 182 and 184 ms.
Nineteen more were made while other work overloaded those cores, and gave 231 ms to 15 s. Gaps before the fault were then as long, from 219 ms up where they were measured, so the example now prints those too.
Freezes, drains and a dark site were run with real browsers only under that load. The call outlived each.

mediasoup was not tried. pion was at hand, and builds in seconds.

**Tests.** `testing/attack/tests/sidecar`, where 150 seeds of eight random faults each passed, and `cli/tests/lab/sidecar.rs`.
