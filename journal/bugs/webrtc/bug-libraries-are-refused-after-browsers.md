# Two libraries are refused as `incompatible` after browsers have left their call

Status: open

**How it shows.** Two browsers talk and leave. A second later both parties join the same call with the library and new credentials.
Both are refused as `incompatible`, though no browser is left. It showed in 14 of 17 calls with a wait of 1 to 4 s, and in none of 3 with 8 s or more.
`61ee3f41` admits them. If B joins 1.5 s before A, B is admitted, and then ends when A is refused (4 of 4). Browsers that follow libraries were admitted (4 of 4).

**Likely cause.** A browser can't hang up, so its edge keeps its leg for 20 s. The first library to join hears from that edge itself that the other party is a WebRTC client.
`is_compatible` (`relay/src/edge/contact.rs`) waits only for hearsay, so it refuses at once, and the other party follows that refusal. The party's own edge could know that it too was a browser until now.

**Test.** `stock/after_a_browser.py admitted`. In its control the second call has another name.
