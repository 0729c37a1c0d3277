# A page that was lost gave a dropped message's number to a later one

Status: mended

**Found by** a tester.

**How it showed.** An app sent messages in the 5 s before its page ended as `lost`, and joined again. Their numbers were given out again and acknowledged, so `acked` covered two messages that never came.

**Cause.** `send` dropped every message once the media had stopped. That is right after a goodbye, but `lost` is not final.

**Fix.** It drops them only after a goodbye, or a refusal as `expired`. `ended` counts those as `unacknowledged`.

**Tests.** "what a page says as it is lost…" in `clients/js/test/joining.test.mjs`, and `pages/lost-number.mjs` among [the findings' cases](../tests/outside/findings/README.md).
