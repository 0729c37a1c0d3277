# The long run of real stacks has not passed

Status: partly mended. The 23 calls have not been run together for the hour.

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

**werift.** Version 0.24.4 stopped for 6.4 s when its nonce goes stale, every 30 to 60 minutes. After error 438 it signs its request again without removing the old signature and fingerprint, and its own parser rejects the result.
The server drops that as malformed, as RFC 8489 asks: it counted 14, which is seven tries by each party. werift holds its media until that ChannelBind times out, after 6.35 s, and then succeeds with the new nonce. The moment of the gap was not recorded.

Its code shows a worse case. If the Refresh meets the new nonce first, it is not tried again for 500 s, and the allocation expires.

| option | |
|---|---|
| a nonce lasts as long as its allocation | Mends both. But a request could be replayed for a day, and the server also sends 438 to time a client |
| **one spoilt request after a signed 438 gets a signed 400** | Chosen. werift then goes on at once, and binds again with the new nonce |
| **and a nonce goes stale ten minutes sooner for permissions and channels** | Chosen. They are renewed more often than that, so the next nonce does not come with a Refresh |

werift's own client, with its nonce spoilt three times, held a packet for 6.4 to 6.5 s before, and for 0.1 s or less after. The tests are `a_spoilt_retry_after_a_stale_nonce_is_refused_at_once_and_changes_nothing` and `a_client_that_renews_its_channel_never_has_a_refresh_challenged`.

**What to do.** Run all 23 calls together for the hour, on eight idle cores.
