# Two libraries are refused as `incompatible` after browsers have left their call

Status: mended

**How it showed.** Two browsers talk and leave. A second later both parties join the same call with the library and new credentials.
Both are refused as `incompatible`, though no browser is left. It showed in 14 of 17 calls with a wait of 1 to 4 s, and in none of 3 with 8 s or more.
`61ee3f41` admits them. If B joins 1.5 s before A, B is admitted, and then ends when A is refused (4 of 4). Browsers that follow libraries were admitted (4 of 4).

**Cause.** A browser can't hang up, so its edge goes on speaking for it for 8 s. The first library to join heard from that edge itself that the other party was a WebRTC client.
`is_compatible` (`relay/src/edge/contact.rs`) waited only for hearsay, so it refused at once, and the other party followed that refusal.

**Fix.** An edge that learns of the other kind of client starts a new version of its leg state, and sends nothing until it has heard its own party again. It refuses the call only when the other edge acknowledges that version.
So both parties were there after their edges met. A departed browser's edge never answers, and the library goes on seeking. No message has a new field, and calls that meet only one kind of client send what they did before.

We first meant to wait until the other edge had said the same for longer than it speaks for a silent party. But each true refusal would then take 9 s.

**Tests.** `mixed_clients.rs` in the relay's stories, and `stock/after_a_browser.py admitted`. In its control the second call has another name.

A second reader tried it on real processes. Ten mixed calls, with either party first by up to 3 s, were all refused at both ends. Twelve calls that followed a lone browser or a killed library by 0 to 2 s were all admitted.
