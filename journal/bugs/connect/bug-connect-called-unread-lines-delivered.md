# `connect` called lines delivered that its reader had not read

Status: mended. An output that shows nothing now needs [receipts, and one rule for readers without](../../decisions/clients/receipts-from-the-app.md)

**Found by** a tester.

**How it showed.** A reader died with lines in its pipe. The sender had been told `delivered` for 100 messages. The app got 1 of 101, and the call ended `settled`.

**Cause.** A line counted as dealt with once it was in the pipe, which held 256.

**Fix.** `connect` prints one message, and waits until the pipe or socket is empty. It asks the kernel for the queue of a TCP reader on the same host, and syncs a file, now also without `--state`.

That leaves a line that is in the pipe when `connect` is killed. Its reader may yet read it, or may die too, and the next run has another pipe.

| option | verdict |
|---|---|
| count it as read | lost if both die |
| print it again | repeated at nearly every kill behind a slow reader |
| hold back its last byte until the rest is read | every kill cuts a line, and a reader that sleeps between reads still loses it |
| have the app confirm each message | exact, but every app must change |
| leave a process that holds the pipe, and records what becomes of the line | chosen. If it is killed too, the line is printed again: one repeat, and no loss |

TCP tells a sender only what the far kernel has, so a reader on another host that dies loses what waits there. So `connect` refuses such an output, and a socket for datagrams, unless it is given `--blind-output`. A proxy on its own host is a reader like `tee`: what it has read is its own.

**What a second tester found.** A Unix socket shows that its reader left bytes unread only by an error, which any read clears. A filter that read the same socket took it, and the line was lost.
If the socket is another process's standard input, every close now counts as a reset, so a line that was read just before can come again. A bad line of input waited for the printer, and held up later ones: errors are now queued.
`resumed` did not count a line that was ahead of it in a shared pipe: it now waits for that. A relative state file under a closed folder was refused: it is used as it is given, which no test shows.

**Cost.** A slow reader holds up receipts at once, so more goes through the mailbox, and `connect` does not end until its messages are read. With `--state` there is a second process. A kill of both can repeat the last message. `FILE.printed` has grown; earlier ones are still read.

**Tests.** `whoever_dies_and_when_the_app_reads_each_message_once` and `a_message_is_not_delivered_until_it_is_read` (lab), with three more there for the second tester's finds. The story `reader_gone` now also leaves messages unread. The story `unread` demanded `delivered` for 16 unread messages, which was the bug: it now demands `acked`, and no `delivered`. The printer's test of 250 unread lines went for the same reason. `an_output_that_can_lose_a_line_without_a_sign_is_refused` (lab). Expected to fail: `known_issue_a_line_counts_as_delivered_though_its_reader_on_another_host_has_not_read_it` (lab).
