# A fixed SSRC lets anyone guess a party's stream, and take its leg once it has left

Status: open

**Found by** a tester.

**How it showed.** An app used one SSRC for everybody. A denied user sent RTP with every 90th sequence number, and no check. Once her successor had left, she was challenged, answered, and had the leg for as long as she liked. SRTP protects the content.

**Cause.** A party whose address changes is known by its SSRC and a number within 100. Wrong guesses are not limited, and a path that has never had a check keeps its consent by echoes.

**Fix.** None has been tried. Such a path could end after some seconds without a check, but a standby must keep the addresses that only its edge has seen. Browsers draw their SSRCs at random.

**Tests.** Expected to fail: `stock/sweep.py leaves`.
