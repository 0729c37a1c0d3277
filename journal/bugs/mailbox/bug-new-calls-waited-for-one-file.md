# A new call had no messages while the one-file mailbox was down

Status: mended

**How it showed.** In a fleet without stores, the relay with the mailbox's file was down. New calls were admitted, but no message passed until it returned.
A party that had been cut off also went on waiting after the other had told it that the mailbox acknowledges nothing.

**Cause.** A party must not overtake acknowledged mail, so it waits for the mailbox's first answer. Only that answer said that this mailbox never acknowledges. And only an answer ended a party's doubt.

**Fix.** The directory says `one_file` of such a cell, and so does the token. Its holder takes no acknowledgement from the mailbox, whatever that says, so a wrong flag costs only acknowledgements. The other party's word also ends the doubt.

**What it cost.** A key in the directory, which older relays refuse, and a claim. While the file is down, the library's first message waits for 1.2 s. A fleet that exists already must add the key itself.

**Tests.** `a_new_call_has_messages_while_the_relay_with_the_mailboxs_file_is_down` (fleet); `a_party_in_doubt_stops_waiting_when_it_hears_that_the_store_has_one_copy` (caller);
"pages whose tokens say that the mailbox is one file do not wait for it" in `clients/js/test/control.test.mjs`.
