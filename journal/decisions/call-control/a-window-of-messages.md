# A window of messages

**The problem.** A receiver took one message for each round trip, so that a loss of its state would repeat only one. With 250 ms between the parties, 20 messages took 5 s and 200 took 51 s or more.
A ring, an offer and 20 candidates is an ordinary burst. A call that was cancelled behind one rang until it had all been read.

**Both can't be had.** A successor can know that message n was handed over only if something outside the receiver knows. So at most one repeat means a round trip for each message.

| option | verdict |
|---|---|
| no wait at all | a trial took 0.3 to 0.8 s for 200 messages, but nothing bounds the repeats: 25 of 500 histories had more than one, and up to 20 |
| the edge and its standby remember each receipt | about 4 s for 200 (estimated), and a second replication protocol, in relays that keep nothing today |
| a wide window for everyone | breaks apps that rely on the documented single repeat |
| a window that the receiver asks for, with one as the default | chosen |

The sender always sent a burst at once, so only the receiver changed. No note has a new field, and a sender of `61ee3f41` gets the gain too: 0.27 to 0.79 s for 20 or 200 messages.

## Which messages may be repeats

The record names the widest window that the party has had. A later incarnation marks its first so many messages, whatever its own window is.

- **It does so even with a state file.** An old copy looks just like the latest state.
- **It does not mark a message that was written after the sender had met it.** Without that, a window of 256 would mark nearly the whole rest of the call.
- **A first join has a window of one until its record is written,** since nothing else would tell a successor.
- **`connect` prints the mark only if some run has given `--window`,** so the lines of existing apps are unchanged.

We first took the bound to be the window of the incarnation that had a message first. Histories with mixed windows showed that it is the window of the one that *started* first: a slow app that runs on can be the second to get its queued messages.

The judge of the random histories now also demands a mark on each repeat. That found a chain: the second incarnation skipped stored messages on the sender's echo alone, took another, and died with the sender. The third got both windows again.
Now a skip that rests only on an echo must be recorded before the next message is taken.

## What each change gave

Measured with real processes, 250 ms apart, with the sender as far from the cell. These were single runs on a busy machine.

| change | before | after |
|---|---|---|
| the window, 200 messages | 51 s | 0.50 s |
| one write of the record for a burst's receipts, 20 messages with state files | 0.78 s | 0.53 s |
| the same for pages, 20 and 200 messages | 0.73 and 1.1 s | 0.50 and 0.86 s |
| no write for a sender's earlier stream, if it has had none | 6 writes in a call | 4 |

The first receipt of a burst used to start a write, and the last then waited for a second one. Now the write waits up to 40 ms for the next receipt, if the receiver has more messages and room for them.
A receiver with a backlog also sends a receipt only every 10 ms, since 200 notes would use up its whole allowance. That was not measured by itself.

## Through each interface

Seconds until the last message was delivered and acknowledged, for a sender near the cell and one far from it. The window was 256, and messages had 40 bytes.
These are single runs of `tests/outside/bursts.py`, and the worse of two of `clients/js/test/signalling.mjs`. None was repeated on a quiet machine.

| | 20 | 20, state files | 200 | 200, state files |
|---|---|---|---|---|
| `connect` | 0.29, 0.48 | 0.31, 0.53 | 0.28, 0.49 | 0.47, 0.71 |
| C | 0.25, 0.50 | 0.30, 0.54 | 0.34, 0.49 | 0.40, 0.78 |
| Rust | 0.29, 0.26 | 0.31, 0.52 | 0.26, 0.49 | 0.39, 0.61 |
| pages, in Chromium | | 0.31, 0.54 | | 0.65, 0.97 |

A call that was cancelled behind 22 messages rang for under 10 ms, with `connect` and with pages.

100,000 fresh random histories kept every promise at each of the windows 1, 8 and 256. Earlier rounds each found about one failure in 100,000, and so led to four fixes.

## What could not be saved

- **A write for each separate message of a sender with a state file.** If both parties' disks go back, only the cell can know that the message was delivered. So 12 messages cost 16 writes, where they cost 17.
- **A read for each separate message.** A write of the record shows that its writer is live, and was to replace the read. But it does not show the other party's record, which [the lease on receipts](a-lease-on-receipts.md) needs.
- **No request says that a call has settled.** It would be a third write for each party, and the store can already see that both records have a goodbye.

A cell that is offered too much sheds by silence. So callers stretch their pause from 1.5 s (pages: 1 s) to a random 2 to 3 s, once it has been silent for some seconds. A reply of "busy" was not needed.

## Two bugs of the library, in pages

Random histories had found two bugs in the library: a receiver took messages while the mailbox had lost its record, and a party that had left recorded that it was reading.
Pages have neither. `window.test.mjs` now has a story for each, and both passed with no change.
