# A page ended settled without recording its last message

Status: mended

**Found by** a tester.

**How it showed.** A message crossed its receiver's hang-up. It was handed over, and its sender stored it too. A new tab was then handed it again.

**Cause.** The page's last record was from before that message.

**Fix.** A page settles only once a summary names the last message that it has handed over. Other records expire.

**Cost.** One more write, unless a summary has that message already.

**Tests.** "a new tab is handed nothing again…" in `clients/js/test/ending.test.mjs`, and `endings/reasons.py repeat pages` among [the findings' cases](../../../tests/outside/findings/README.md).
