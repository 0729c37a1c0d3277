# A page that was lost gave a dropped message's number to a later one

Status: mended

**Found by** a tester.

**How it showed.** An app sent messages in the 5 s before its page ended as `lost`, and joined again. Their numbers were given out again and acknowledged, so `acked` covered two messages that never came.

**Cause.** `send` dropped every message once the media had stopped. That is right after a goodbye, but `lost` is not final.

**Fix.** It drops them only after a goodbye, or a refusal as `expired`. `ended` counts those as `unacknowledged`. After such a refusal it returns `Infinity`, since a token that is minted again goes on counting.
A lost page does not stay for the messages that it now keeps: each acknowledgement was progress, so with an app that talked on it never ended.

**Tests.** "what a page says as it is lost…", "a lost page ends though…" and "a page that is refused as expired…" in `clients/js/test/joining.test.mjs`, and `pages/lost-number.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
