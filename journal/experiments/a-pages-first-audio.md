# Why a page's first audio is late

The goal is audio within 1.5 s of answering, with the parties 250 ms apart there and back. `clients/js/test/signalling.mjs` gives 1.7 s in Chromium, and 2.5 s on a busier machine. At 330 ms it gives 2.7 s.

| ms after party B joins | what a trace of both parties' packets shows |
|---|---|
| 160, 290, 430 | A offers, B answers, and A has the answer |
| 340, 480 | ICE connects at B, and at A |
| 340, 400, 510, 710 | B sends its DTLS hello. Its edge drops each, since the call is not admitted |
| 1,020, 1,140 | A and B are admitted |
| 1,120 | B's fifth hello passes. The sixth would come at 1,930 |
| 1,520, 1,650 | A and B get audio |

So a call that is admitted a little later waits 0.8 s more for nothing.

**What was tried.** The edge kept the latest flight until admission, and pages made party A the DTLS client, since its edge knows of that first.
Chromium's callee then heard audio after 1.40 to 1.49 s, and its caller after 1.54 s. Firefox took 1.8 to 2.0 s, partly since relays then dropped its longest DTLS datagrams.

**Why it is not in.** With it, the pinned world `slow-last-miles` no longer had four WebRTC calls admitted without a lost packet. That was not traced. Perhaps media then begins before the edge has measured the last mile.

**Not tried.** The hello could pass before admission, with only its answer held back, which would save another 0.1 s. And the caller could connect ICE while it rings.
