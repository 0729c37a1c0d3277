# A page's `send` altered anything but a string

Status: mended

**Found by** a tester.

**How it showed.** In a review of what becomes of bytes: a `Uint8Array` arrived as an object with numbered keys, and `undefined` as `null`.

**Cause.** `send` did not check its argument, which went through JSON.

**Fix.** It throws a `TypeError`. Strings were always sound, since JSON escapes lone surrogates.

**Tests.** "any string comes out as it went in…" in `clients/js/test/ending.test.mjs`, which sends every code unit both ways.
