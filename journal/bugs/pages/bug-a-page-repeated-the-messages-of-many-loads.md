# The messages of many loads of a page came again

Status: mended

**How it showed.** A page said one message in each of seven loads, and the mailbox acknowledged them together. The other page lost its storage after the fifth, and was handed the first two again.
The first ones also came again if it had collected them all, and the sender went back to old storage too.

**Cause.** A record names the last message handled of only three incarnations. And the sender did not record that stored messages were safe.

**Fix.** A message that is carried over names its *heirs*: the later loads whose messages wait behind it, and the one that sends it. It has been handled if any message of an heir has.
A stored message is acknowledged only once [a summary](bug-a-page-ran-out-of-records.md) says that it is safe.

**Cost.** About 19 bytes for each heir, in a message that a reload carried over.

**Tests.** In `clients/js/test/control.test.mjs`: "a page without state is handed at most one again of what many loads carried over" and "what the mailbox acknowledged of many loads…".
