# An app that dropped repeats by their `seq` lost acknowledged messages

Status: mended

**Found by** a tester.

**How it showed.** A party had three messages, and collected three more in a new tab. They came as `seq` 1 to 3, with `mayBeRepeat` and no `stream`. An app that followed the manual kept 3 of 6.

**Cause.** `seq` was the receiver's own count, which goes with its storage.

**Fix.** `stream` and `seq` are the sender's load and its number for the message, as `id` always was. That number is now what `send` returned: it goes on from the storage, and offers and answers take none.
A `stream` that names the receiver's storage would not do: a repeat would have a new one, and an old copy would use numbers again.

**Cost.** No format changes. From a page of 0.2.0, `seq` has holes, and begins again in each `stream`.

**Tests.** "a message keeps its stream and seq…" in `clients/js/test/joining.test.mjs`, and `pages/tabs.mjs seq` among [the findings' cases](../../../tests/outside/findings/README.md).
