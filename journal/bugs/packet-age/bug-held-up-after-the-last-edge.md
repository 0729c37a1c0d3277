# A packet that is held up after the last edge reaches a stock client late

Status: no fix is possible in a relay, once the packet has left it. [No more is written to a stalled TCP connection](../../decisions/clients/a-stalled-tcp-connection.md). Mended for pages that use `clients/js`.

**How it showed.** In the pinned world `held-up-after-the-last-edge`, a site's only relay is dead, so its WebRTC parties use a far one. That link then falls to a third
of its load, behind a queue of 793 ms. Packets that the edge sends down it in the next 100 ms, before any challenge can show the queue, arrive late.

**Why no relay can mend it.** Take two runs that are the same until the edge sends a packet. In one of them the network then holds it for 400 ms. The edge acts alike
in both. So it delivers late in one, or never delivers at all. The same holds for a stall of the receiver's host that is longer than the edge's margin, and for a TCP retransmission.

**What is done instead.** Nothing that is already late [leaves an edge](bug-late-after-a-relays-pause.md), and the edge [predicts the rest](../../decisions/clients/a-packets-age-for-a-stock-client.md).
Only the receiver can drop such a packet. The library does, and [`clients/js` now does too](../../../docs/use/pages.md#late-packets), in an encoded transform.
With 900 ms of media held up in front of Chromium, it dropped 28 of 44 packets of audio on a path of 35 ms. Before, all went to the decoder.

**Through TURN** a page had to ask for that, with the option `late`. It is now the default. We first attached the filter at once, and took it off if its worker failed to load, but Chromium then stayed silent for good.
So the package tries a worker as it is imported, and `failOverTurn` makes a filter only if that one ran. If it did not, or not yet, the call is heard unfiltered, and the console says so. An app that must be sure awaits `lateFilter`.

**Cost.** 11 bytes in each packet of audio, a worker for each call and one for a moment at import, and a key frame after each such hold-up. When a path grows much shorter, a packet that was overtaken can be dropped though it is in time.
A page's clock that stops, as in a computer's sleep, can silence it for up to 10 s more. The package wraps the connection's `addTrack` and `addTransceiver`.

**Test.** `a_packet_that_is_held_up_after_the_last_edge_is_late_only_for_a_stock_client`, for a bare client. For pages, `clients/js/test/age.test.mjs`, and "a page drops and counts…" "a TURN call drops and counts…" and "a TURN call is heard though its worker does not load…" in `calls.test.mjs`.

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
