# Media keys across restarts

*Written at `2348a82`, with figures from working copies of that time.*

**The problem.** No packet may be delivered twice, and failovers make copies. A receiver that restarts has forgotten
its window, so a copy still in flight looks new. A sender that restarts must not repeat a nonce. Yet silence at the
start of a call counts as a gap, so the first packet can't wait for a key exchange.

| option | first packet | restarted receiver | bytes a packet |
|---|---|---|---|
| a key from both parties' salts | waits a round trip | safe | 20 |
| a key from the sender's salt, sent every time | at once | safe only as far as packets' ages are right | 28 |
| the sender's salt until it is echoed, and the receiver's as associated data once known | at once | safe | 28, then 20 |

**Chosen: the last**; the others were reasoned about and not built. It needs one key for each life, not for each pair.
Only packets from a sender that has not yet heard the receiver are unbound, and for those the receiver falls back on age:
it drops any that were sent before it started. So a repeat needs a restart in a sender's first round trip *and* a wrong
age. The price is that a restarted receiver is deaf until its hello has reached the sender: the stories hold that to a
gap under 200 ms with 100 ms round trips.
