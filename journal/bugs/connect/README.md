# Bugs: `meshline connect`

## No fix is possible

- [A line comes again if a Unix socket's reader closes as soon as it has read it](bug-a-line-comes-again-if-its-socket-closes-at-once.md)

## Mended

- [Another writer hid that `connect`'s reader had died with a line unread](bug-a-blocked-writer-hid-a-readers-death.md)
- [A call ended while its reader was busy, and messages were lost or repeated](bug-a-busy-reader-was-left-behind.md)
- [The example backends left a credential file readable by others](bug-a-credential-file-kept-its-mode.md)
- [After a failed sync of its output, `connect` skipped the message](bug-a-failed-sync-of-the-output-skipped-a-message.md)
- [A kill during a write to a file repeated a message](bug-a-kill-in-a-write-repeated-a-message.md)
- [A kill repeated the first message in a file that had been emptied](bug-a-line-behind-a-hole-was-not-found.md)
- [A long line is taken for another writer, and comes again](bug-a-long-line-is-taken-for-another-writer.md)
- [A named pipe repeated a message after its reader's death](bug-a-named-pipe-repeated-a-message.md)
- [A party went on blaming a network that was back](bug-a-party-blamed-a-network-that-was-back.md)
- [A shared output, or a named pipe, could repeat the last message](bug-a-shared-output-repeats-a-message.md)
- [On a Unix socket that is also an input, `connect` can repeat a message](bug-a-shared-socket-hides-its-readers-death.md)
- [`connect` printed a message twice into a file that was opened for appending](bug-an-appended-message-was-printed-twice.md)
- [A run with an expired token replaces an admitted party whose reader is busy](bug-an-expired-run-replaces-a-busy-reader.md)
- [A C app that restarted was never told of an acknowledgement](bug-c-was-not-told-of-an-acknowledgement.md)
- [`connect` altered messages that were not UTF-8](bug-connect-altered-binary-messages.md)
- [`connect` called lines delivered that its reader had not read](bug-connect-called-unread-lines-delivered.md)
- [`meshline connect` hung when its errors went to a closed pipe](bug-connect-hangs-on-a-closed-pipe.md)
- [As a container's first process, `connect --state` ignored SIGTERM](bug-connect-ignored-sigterm-as-process-1.md)
- [`connect` hung up if its input was non-blocking, and exited if its output was](bug-non-blocking-input-hung-up.md)
- [`connect` is slow and busy when it prints to TCP](bug-output-to-tcp-is-slow.md)
- [Two apps with `--receipts` can stop each other for good](bug-receipts-wait-behind-each-others-sends.md)
- [When runs shared their output, `resumed` was lost in a cut line, or held up media](bug-resumed-was-lost-in-a-cut-line.md)
- [Runs of `connect` overwrote each other's messages in a file](bug-runs-overwrote-each-other-in-a-file.md)
- [`connect` counted packets that it dropped, printed after `ended`, and took port 0](bug-three-small-untruths-of-connect.md)
- [Two runs of `connect` that shared a pipe lost a message](bug-two-runs-shared-a-pipe.md)

<!-- Written by scripts/journal_index.py. -->
