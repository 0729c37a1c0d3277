# A page with an old state was acknowledged for messages that were dropped

Status: mended

**How it showed.** Chromium was killed before it had written `localStorage` to disk, and came back four messages behind. Its next message was
acknowledged and never delivered. A copied tab did the same. A receiver that came back with an old cursor got nothing more. Nobody got an error.

**Cause.** A page continued the numbering in its storage, and took any receipt for those numbers as its own.

**Fix.** No numbering is continued. Each load of a page has a new name, and a message is known by that name and a number. Only messages that have had
no receipt are sent again, so a receiver with an old cursor needs none of the others. The other page listens only to the latest load, and an earlier
one ends as `superseded`.

**Cost.** A new format of notes, records and saved state: both pages of a call must run the same version. After each load a page sends and is handed
no message until the mailbox has answered one read, so not at all while the mailbox is down. Offers and answers do not wait. A page puts one record of
800 bytes at a time, where it put up to 160 fragments a second.

**Test.** In `clients/js/test/control.test.mjs`, "a sender with an old state…", "a receiver with an old state…", "a copy of a tab…" and "whatever
state each page returns with…". In Chromium, the first cases of `clients/js/test/promise.test.mjs`.
