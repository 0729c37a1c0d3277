# A page could not hang up with a full storage, and never ended without its peer

Status: mended

**How it showed.** With a full storage `hangUp()` threw, and the microphone went on sending. The other's hang-up was dropped. A page whose peer had
vanished was still in its call after 120 s.

**Cause.** The page saved before it stopped its media, nothing tried again, and there was no timeout.

**Fix.** Media stops first. Only the app's own messages can be refused for want of space; other changes stay in memory, which is safe now that an old
state is. A page ends as `lost` after 60 s without notes or audio, or 10 minutes before it is admitted.

**Test.** "a full storage holds messages back…" in `clients/js/test/control.test.mjs`; three cases in `clients/js/test/promise.test.mjs`.
