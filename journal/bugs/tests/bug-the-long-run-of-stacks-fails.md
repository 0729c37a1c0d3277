# The long run of real stacks has not passed

Status: partly mended. One call of 23 fails, by a bug of werift.

**How it showed.** `tests/stacks/run --way ice --way turn --long 2160` failed for 5 calls of 17. aiortc and werift closed their connections or had gaps of up to 29 s, and libdatachannel had one of 12.5 s.

**Cause.** The parties need about seven cores, and had five. On those, with no idle time, four calls were silent within a minute, and werift's by TURN never began. Without the browsers, the other 19 passed seven minutes on the same cores and program.
The GStreamer party also had a race in its bindings, which lost its video.

**In parts,** on five cores of a busy machine, once each:

| calls | minutes | passed | longest gap |
|---|---|---|---|
| the seven stacks by TURN, and pion with a slow clock | 61, past every lifetime | 7 of 8 | werift 6.4 s, aiortc 1.5 s, the others under 0.4 s |
| the seven by ICE, and five through the sidecar | 11 or 16, past consent and the credential | 12 of 12 | under 0.4 s |
| GStreamer by ICE, only listening, or with only data and signed echoes | 11 | 2 of 2 | 0.06 s |
| with only data, unsigned | 11 | 1 of 1 | 4.3 s. That was luck, and led to [another fix](../webrtc/bug-a-party-without-checks-was-dropped.md). Six such calls then had 0.05 s in 12 minutes |

**What is left.** werift 0.24.4 stops for 6.4 s when its nonce goes stale, every 30 to 60 minutes. After error 438 it signs its request again without removing the old signature and fingerprint, and its own parser rejects the result.
The server drops that as malformed, as RFC 8489 asks: it counted 14, which is seven tries by each party. werift holds its media until that ChannelBind times out, after 6.35 s, and then succeeds with the new nonce. The moment of the gap was not recorded.

The server could answer a request with a bad fingerprint from an allocation's address with a signed error. That was not built.

**What to do.** Run all 23 calls together for the hour, on eight idle cores.
