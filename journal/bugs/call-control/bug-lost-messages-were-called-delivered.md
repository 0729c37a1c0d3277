# Messages that a cell had lost were called delivered

Status: mended

**Found by** a tester.

**How it showed.** A tester had three messages acknowledged, restarted their sender, and emptied the cell. The receiver got none, and the sender was told `delivered` for all.

**Cause.** A receipt in a later stream was taken to cover the earlier ones.

**Fix.** It covers them up to the message that it names, and only if a read that was sent after it shows a cell that has lost nothing. Naming alone is not enough: the receiver may have had 4 and never 1 to 3.

**Cost.** In a cell that is in doubt those messages get no `delivered`, even if they came.

**Test.** `messages_of_an_earlier_stream_are_called_delivered_only_if_…` (the caller's stories). The random histories now judge `delivered` always.
