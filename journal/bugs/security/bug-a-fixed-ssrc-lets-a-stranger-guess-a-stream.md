# A fixed SSRC lets anyone guess a party's stream, and take its leg once it has left

Status: no fix is possible for what is left. Three guesses have one chance in 220, and the leg is then hers for 13 s at most.

**Found by** a tester.

**How it showed.** An app used one SSRC for everybody. A denied user sent RTP with every 90th sequence number, and no check. Once her successor had left, she was challenged, answered, and had the leg for as long as she liked. SRTP protects the content.

**Cause.** A party whose address changes is known by its SSRC and a number within 100. Wrong guesses are not limited, and a path that has never had a check keeps its consent by echoes.

**Fix.** [Wrong guesses are limited, and an address without a check lapses](../../decisions/clients/following-a-party-by-its-stream.md). Browsers draw their SSRCs at random.

**Tests.** `rebinding.rs` in the relay's stories, and `stock/sweep.py leaves`.

**Closed** as a true limit: [thieves and forgers](../../decisions/testing/twelve-limits.md#thieves-and-forgers).
