# A page waited for a mailbox that could tell it nothing

Status: mended

**How it showed.** In the model test, a page was loaded after its store had reported a possible loss. It never sent or was handed a message again, not even an acknowledged one that the store still had.
A page that was reloaded while a one-file mailbox was down had no messages either, though the other page knew that this mailbox acknowledges nothing.

**Cause.** A page took only an answer from a sound, replicated store as its first read, and the pages did not share what they knew of the store.

**Fix.** A page reads what such a store has left, writes no more to it, and goes on with receipts alone. It still gets an `error` and ends unsettled. A note says when the mailbox has one copy.
Two pages that both join while a one-file mailbox is down waited for it too, [until their tokens said what it is](../mailbox/bug-new-calls-waited-for-one-file.md).

**Cost.** A field in a page's notes.

**Test.** "a mailbox that may have lost mail gives what it has…" and "a page that reloads does not wait…" in `clients/js/test/control.test.mjs`.
