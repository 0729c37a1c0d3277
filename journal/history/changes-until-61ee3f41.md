# The changelog, as it stood at `61ee3f41`

## Unreleased

Relays and callers of 0.1.0 can't talk to these, so replace a whole fleet at once. From here on, relays' messages only grow, and a fleet can be upgraded one relay at a time.
The fixes below change some other formats, and name them. A rolling upgrade across them, from `84367a9`, [ended no call](../experiments/the-runbook-followed-by-hand.md). Upgrade the stores first. An upgraded fleet's mailbox acknowledges nothing for the earlier library, or for a token without `since`. Have the backend add that [once both parties have this library](../../docs/operate/runbook.md#changing-the-fleet).

### Mended

#### Messages

- In Firefox, a page whose listener shows a dialog no longer gets that message twice, nor loses the next.
- Runs of `connect` that share a file which was opened with `>` no longer overwrite each other's messages. **Cost:** a kill during the write repeats that message if the file is emptied before the watcher has read it, or if `connect` may not read the file. **Format:** `STATE.printed` can say that the watcher found the line. Earlier versions look for it themselves.
- `connect` no longer calls a line delivered whose reader died while another program was blocked on their Unix socket. **Cost:** once another program has written behind a line, or if the line fills half of the socket's buffer, a reader that closes within 10 ms of reading it gets it again.
- When the other party's user is denied in an admitted call, the library has `refused` and ends with that reason, instead of `peer_hung_up`. So `connect` exits as for a refusal. A call that had been hung up stays so, unless the denied party is run again with an earlier version and no state.
- One damaged copy of mail from `84367a9` is not taken for all, however late its answers come. **Formats:** the end of a fetch's answer names the node that such mail, or a page's, is from. Earlier versions ignore that, and their relays drop it.
- A replaced process's receipt no longer acknowledges a message that was sent after its party's goodbye was recorded. **Cost:** a message that only such a process has confirmed can end as `unacknowledged`. So can one that the cell had not checked, if its receiver ends and is run again while its sender is away.
- `connect` no longer repeats a message that was read ahead of another program's line, in a pipe or a Unix socket, or that a kill left in a named pipe.
- Runs of `connect` that print to one pipe or socket take turns, so that none takes another's line for its own. They wait for each other's messages to be read.
- A call that is `lost`, and then has a goodbye, ends as that hang-up.
- One damaged copy of mail from `84367a9` is no longer taken for three if its answer comes again within seconds. **Cost:** under a name that a page or that library has used for another call, the first message waits 11 s.
- A run with an expired token does not replace a party that is reading its last messages, and an old copy of a state acknowledges nothing after a settled end. **Format:** a flag follows the record, which earlier versions ignore. **Cost:** a write if a message waits for its app as a call ends, and 63 s before an expired run without state collects after a kill at that time.
- The messages before a hang-up are no longer given up after a few seconds of silence, and a page's `ended` has `unacknowledged`. **Cost:** if their sender dies among them, the other party ends up to 30 s later.
- An expired token only collects, in the library and in pages: what it says is never sent, and it does not replace a party whose app is busy, or a page that rings. A party that was let in collects with its state, even without a record. **Formats:** checkpoints and pages' storage have two more fields, which earlier versions ignore. **Cost:** a write every 20 s while a stored message waits for its app, one more sync as a party joins, and 63 s before a new tab collects from a call that has not ended.
- Nothing is acknowledged after its receiver has ended `settled`. **Formats:** receipts and goodbyes have a flag, which earlier versions ignore. **Cost:** without a cell, last words stay unacknowledged if their receiver hangs up too and then joins again.
- `unacknowledged` counts messages that were given up, and C has `meshline_unacknowledged`. A backlog of over a minute, or a denial just after a hang-up, no longer ends as `lost`. A party that is run again says who hung up. **Formats:** goodbyes and checkpoints have one more flag.
- A message is no longer acknowledged after its first fragments have expired in a full mailbox. **Cost:** all its fragments are put again at each try.
- `connect` repeats no line in a named pipe whose reader has died, and heeds SIGTERM as process 1. A page's `send` no longer throws while the other's last messages are handed over.
- The former library's mail is no longer passed over for two damaged copies. **Cost:** one more fetch under a name that another call has used.
- A call that is ending waits for an app that is busy with a message, however long. A state file is always private, and must be an ordinary file.
- `AlreadyDelivered` no longer goes back. An answer from before a pause no longer shows that an incarnation is still the live one.
- `connect` refuses an output that can lose a line without a sign, such as TCP to another host, unless it is given `--blind-output`. It prints to TCP at full pace, and repeats no line on a socket that is also its own input. If standard error is the same pipe or socket as its output, errors come only as events.
- A page gives no receipt for a message whose listeners all threw, and a storage that fills no longer makes a reload repeat one. **Cost:** later messages wait for a listener that returns, and each takes one more write to the storage.
- Pages collect the mail that the package of `84367a9` left, and take its tokens.
- A cell that may have lost mail no longer has its stored messages skipped, and nothing is called `delivered` that was lost. A sender stores again what it still has. **Cost:** such a cell is waited for as a sound one is, and gives no `delivered` for an earlier incarnation's stored messages. A sender that resumes reads the mailbox once more, and every 1.5 s while its receiver is in an earlier stream.
- One file that answers delivers all of a sender's earlier streams. What is passed over while it is down is reported, as `PassedOver`.
- A party that is denied as it writes its record says goodbye, and collects its mail. The other party learns of that even while messages wait their turn.
- A party that has a record collects its mail after its token has expired, and one that joined in time can wait at another edge. **Formats:** edges have a new message, `Joined`, which earlier callers ignore. **Cost:** a run that is refused as `expired` ends only after a read of the mailbox, or 5 s. Without state it waits 63 s before it collects, unless a party has hung up.
- A hang-up with an expired token is refused, and no longer ends its party's call.
- A call that is `lost` no longer hangs up the other party, or a later device. **Cost:** with a cell it ends unsettled, and the other party is not told. That includes a call that rang in vain.
- After a hang-up a sender stays while receipts come. **Formats:** the summary, and `connect`'s `ended`, have `unacknowledged`.
- A goodbye that has expired is no longer taken for a lost message, and it ends the call behind one that really expired.
- An incarnation that missed the answer to its first write no longer takes the call back.
- While a cell is down, receipts wake a sender whose window is full, and two parties' notes no longer answer each other without end.
- A receiver asks for each copy of a damaged fragment. C has `meshline_acked_before`.
- Acknowledged messages are no longer lost, altered or overtaken when a party restarts with old state or none, wakes from a pause, joins after a hang-up, or is refused or denied. `settled` is true only when the party has them all.
- No message comes again after its receiver has ended `settled`. **Cost:** a party whose cell goes down before it has recorded its last message ends unsettled.
- With a cell, at most one message comes again, whatever state both parties go back to, and a sender is no longer refused because the other party has lost its state. **Cost:** a burst from a page, or from a sender with a state file, takes a write for each message, and waits while the cell is down.
- Two receivers are no longer handed the same two messages when their sender has been replaced too. **Cost:** a write or two when the other party restarts.
- A receipt waits until the app has dealt with the message, also without a state file.
- An incarnation that a later one has replaced ends as `superseded`. `connect` exits with 1 then, and whenever it is not settled. Its `control` event has a `stream`; C has `meshline_message_stream`.
- A receiver no longer pauses in a backlog to fetch the copies that its sender's restarts left, and after a hang-up it no longer fetches between every two messages.
- A page no longer stores messages because it is itself waiting to record a receipt, which kept its receiver behind.
- A message that was carried through more than 60 restarts is no longer acknowledged without being sent.
- A message inside a torn record of a state file can no longer pass for the state. **Formats:** a new state file begins with a key, and earlier versions refuse it.
- A state file that has filled its disk makes room for itself. Its party's messages used to stop for good.
- A flipped bit no longer rolls a state file back, since each record is written twice, and two processes can't share one.
- **Formats:** notes, stored fragments and state files have changed, and ledgers hold a [record](../../docs/use/control.md#the-record). Both parties need this version, and so do their cell's proxies. A party with a state file of `84367a9` can only receive, until it joins without it.
- **Cost:** each party writes to the mailbox as it joins and as it leaves. While the mailbox is down, a party that joins gets no messages, unless `is_first_join` or `--first-join` is set, a party that was paused or cut off sends none, and a call ends unsettled. A party that hangs up tries for 60 s first (it was 25).
- A process that was replaced, and never noticed, no longer has messages acknowledged ahead of its replacement's. **Cost:** a read of the mailbox for each message. While a cell is down, messages are delivered but not acknowledged.
- What an app sends again after resuming from an old state file is no longer repeated. `OldState` is gone: any old state gets `StaleState`. **Cost:** what a party sends after resuming waits until the other party has answered, if that has ever joined.
- A receiver that is started again without its latest state gets at most one message again, even if it has a state file or the earlier process still runs. **Cost:** one message for each round trip, now also with a state file.
- Acknowledged messages no longer come again when the sender goes back to old state and the receiver loses its own. **Cost:** a page, or a sender with a state file, writes to the mailbox before each acknowledgement. Pages' notes and records have new fields.
- A page whose old storage holds messages that a reload carried over, and that were acknowledged, no longer sends them again. It ends as `superseded`.
- In a cell that may have lost mail, a page is no longer handed its messages again in a new tab, told `acked` for a message that is gone, or left waiting for a lost record. **Cost:** it waits for that cell as for a sound one. **Formats:** pages' records have two more fields, and a relay's `fetched` has one. With an earlier relay a page may still wait for a lost record.
- A page gets the messages that came before a hang-up, and none is acknowledged after one that only a piece of a message told of. A page that is ending goes on while messages make progress, and keeps to the proxy that answers.
- A tab that wakes is handed no message that a later tab has had, and does not overwrite that tab's storage. **Cost:** after a pause of 2 s, a page is handed nothing until its cell or the other page has answered. A message that may be in the cell waits for the cell. **Formats:** each load has its own key in the storage. This version reads the earlier one's state, but not the reverse. Notes have one more field.
- A page that ends `lost`, or comes with an expired token, no longer hangs the call up. **Cost:** it ends unsettled, 5 s after its last message. A party that has been in the call still collects its mail.
- One edge's clock no longer refuses a page. A page that rings beyond its token's expiry, or is away from a call that has outlasted it, is admitted. **Cost:** its token can start its call for ten minutes after its socket was opened, and a page that comes too late is answered 0.4 s later.
- A page leaves a relay that is cut off, is found after its site has grown, and gets its mail after its site has been removed. **Formats:** a relay's `status` has one more field. **Cost:** a note that looks for a page has up to five more copies.
- With one file, both pages are told of a denial. **Cost:** a read of the file each second while the other page is away.
- The other party can't fill a page's storage or memory, and a page's socket is paced whatever its frames are. Nothing is acknowledged for a page that has ended settled.
- A page whose clock is behind the last one's is heard at once, and need join only once more. Party A connects without a track. The spare connection of `failOverTurn` stops sending a track that the app has taken away.
- A page's `send` throws for anything but a string. It used to deliver what JSON made of it.
- A page records its receipts however long its call lasts and however much of its quota is used, and that record outlasts the retention. **Formats:** a page's log has [summaries](../../docs/use/pages.md#call-control), so both pages, their edges and their cell's proxies need this version. **Cost:** one more write before a stored message is acknowledged.
- A page sends nothing that a reload carried over to a page that has lost its storage meanwhile, but for one message if there is a cell. **Cost:** it ends as `superseded` then. Notes have one more field.
- A page's old storage, or a replaced tab, no longer has a message acknowledged after those of a later tab, also without a cell. **Formats:** notes have one more field, and a piece of a message is 50 bytes shorter.
- With a mailbox of one file that is up, a page's acknowledged messages no longer come again from old storage. **Cost:** a write to the file before each acknowledgement, and a wait of 2 s when the file goes down or a page is loaded while it is.
- Messages that four or more loads of a page carried over no longer come again, and nothing is acknowledged for a page that was denied just as it stored a record. A denied page that loses its storage is handed at most one message again.
- A receiver no longer repeats what an earlier one was handed that had `is_first_join` and never reached the store. **Cost:** without that option, up to one more round trip for a message that comes as its receiver joins.
- Messages no longer come again because a cell is full: it keeps space for the records of its calls. **Cost:** etcd's file may grow half as much again beyond `quota_mib`. Stores and their proxies need this version together.
- A sender that resumes, and finds that the other party has lost its state, gets `StaleState` and repeats nothing. **Cost:** that error comes even if its own state was the latest, and what it carried over waits for the other party's answer. Notes and state files have one more field.
- A receiver that loses its state no longer gets several messages again that two incarnations of their sender wrote, or that it took on a first join which only the sender's record knows of. **Formats:** records have one more field.
- That now holds for as many incarnations as a sender can carry messages over from, and `AlreadyDelivered` no longer names an earlier writer's message in place of the last.
- It now also holds with a mailbox of one file, while the sender is there. **Cost:** without a cell, what a sender has carried over waits until the other party has read its earlier streams.
- A hostile party's record can no longer keep the other party fetching without a pause by naming the middle of a stream.
- A receiver that has lost its state gets `MayBeRepeat` in place of what a crashed sender left in a mailbox of one file. One that can't write its record takes direct messages one at a time.
- A party that restarts and draws the same tag as before no longer loses messages, if it hears of its earlier stream before it asks for one. One that joins just as a cell loses its disks is no longer left unheard.
- Nor does it if it has not heard of that stream: a stream is now named by its writer's whole mark. **Formats:** notes, records, stored fragments and state files have changed, and a record may have 536 bytes. Both parties and their cell's proxies need this version. It reads the state files and mail of the one before.
- Mail that the library of `84367a9` left is delivered, and its receiver does not end `settled`. The mailbox acknowledges nothing for a party that is heard to have that library. **Cost:** nor does it acknowledge what that library sends, so only receipts do.
- That mail is also delivered after its sender has restarted or been upgraded, and a receiver that is upgraded with its state file goes on where it stopped. **Formats:** the first record over such mail has version 2⁴⁴ + 1, so the cell's proxies and that mail's sender both need this version: with only one of them, the sender can't take over. State files have one more field.
- Such mail no longer comes again if an app gives up its former state file when it is told to. A part of it that can't be read no longer holds up what was sent later, and one damaged copy that arrives twice no longer has it passed over.
- It is also delivered if much of another call's mail lies before it, or if one copy is damaged and the mailbox is slow to answer. **Cost:** under a name that another call has used, the first message can wait a few fetches longer.
- A party no longer gets `StaleState` after 63 restarts in which it reached nobody. **Cost:** up to 5 bytes of state for each restart.
- Mail that pages left in a call of the same name no longer keeps the library's messages from being delivered. One damaged copy does not make the former library's mail pass for such mail.
- A sender that resumes asks again if the other party's answer is lost. A paused process is heard however many others ran meanwhile. A state file that was cut short is refused.
- A message from an old state that had never taken over is no longer acknowledged after later ones. **Cost:** a party that joins again without state, and is killed with messages before it has heard from anyone, gets `StaleState`.
- Requests to a distant mailbox are no longer sent again to ever farther proxies. **Cost:** where they take over 300 ms, a dead proxy is left after up to 3 s, not 0.6 s.
- A receiver is no longer handed a second message again because its sender was replaced too. Records have one more field.
- A receiver with stored messages catches up with a sender that talks on, and hears of a hang-up while they wait. A new tab is not stuck behind a record that has expired.
- **Formats:** notes, records and state files have new fields. State files without them are refused, except those of `84367a9`.
- `connect` gives a receipt only once its reader has read the line, or its file is synced. **Cost:** one message waits in a pipe, and not 256; `connect` does not end until its messages are read; with `--state` it has a second process, and a kill of both can repeat the last message; output to TCP takes about 0.1 s for each message.
- `connect` no longer alters a message that is not UTF-8. **Formats:** it prints `body_base64` in place of `body`, and takes `send_base64`. `ended` has `too_large_dropped`, and `FILE.printed` has grown.
- `connect` no longer skips a message after a failed sync, hangs up or exits on non-blocking input or output, loses `resumed` in a cut line, or prints after `ended`. It refuses port 0 for output.
- A state file may be a link, or have a relative path.

#### The mailbox's stores

- A log outlives a crash while its gate rewrites it.
- A proxy dials a store again if that vanishes during their TLS handshake. The handshake must now take under 2 s.
- A store syncs the notes by which it knows its disk when it first writes them, so that a short power cut does not pass for a restore.
- A proxy notes in a new file, `cell-N.memory`, when its `memory_s` was raised, and vouches for earlier calls by the former value.
- The one-file mailbox no longer acknowledges: only receipts and etcd cells do. A relay starts even if that file can't be opened.
- A store that was emptied, replaced or restored says so to earlier calls, which end unsettled. Mail is kept for as long as its token is good.
- Two old backups beside a disk that lagged are reported as a loss. **Cost:** so is an outage of two stores for `longest_outage_s`.
- One etcd node's damaged database decides nothing, is replaced, and no longer keeps a cell down. Nor can it expire mail on the others: the stores, and not etcd's leases, delete what has expired.
- A token that is minted again to last much longer no longer ends `settled` without mail that has expired. Tokens have `first_exp`, **which your backend should add.** Mail of a token without `since` is not acknowledged.
- The library and a page can't be in one call. **Tokens for `clients/js` need the claim `pages`** (`--pages`), and the library refuses those.
- A cell on full file systems answers `DiskFull` and hands out its mail. Elections no longer keep a full cell from expiring mail.
- If all three stores were off for ten minutes (`longest_outage_s`), earlier calls are told that mail may be lost, since the disks may be backups. A store has the files `held` and `reserve`.
- New calls have messages while a one-file mailbox is down. Its `[[cell]]` and its tokens say `one_file`. `meshline fleet` adds that to an upgraded fleet's directory.
- A stuck thread ends its relay even if it holds a lock.
- A request that keeps failing no longer holds up other calls at its proxy.
- A page's notes are charged for each copy, so one call can't fill a thin link with them.
- A cell does not acknowledge mail for a token whose `since` is over 2 s ahead of the proxy's clock.
- Two stores whose clocks are behind no longer hide a cell's loss from recent calls. **Format:** a cell that is founded or loses disks while one store's clock is over 2 s ahead of the other two answers no caller until a proxy of this version has seen it.
- Adding or removing sites strands no credential. Cells have `retiring`, and `meshline fleet` refuses to move one, to reuse its number, or to leave it one proxy.
- Formats: tokens have `since` and `edges`, **which your backend should add** (see the examples); the mailbox's replies have `Carried` and an assurance; a cell has the keys `h`, `g…` and `x…`,
  and a store the files `history` and `lost`; `witness` holds a commit index; a proxy writes `cell-N.mark`. Upgrade a cell's stores before its proxies. A proxy needs more than one of `endpoints`.
- A proxy notices a restore however many writes have come since, its own included. **Formats:** a cell has the keys `w…` and `c…`, and `cell-N.mark` has more numbers, so an earlier proxy ignores it. **Cost:** one more put in each batch, and one key for good for each run of a proxy.
- Files that were copied back are noticed however young they are, also while their store waits. So are disks of unknown age. **Format:** a store has the file `origin`. **Cost:** a possible loss is reported if two stores start together after their folders were copied or given another owner, with a missing `witness`, or straight from `84367a9`.
- A `witness` that can't be written is logged, stops no store, and hides no restore. The unit lets a store write in `/var/lib/meshline-witness`.
- A backend that is 2 s ahead no longer hides a quick loss. **Cost:** after a loss the cell waits up to 3 s longer.
- A loss or a file that a wrong clock dated in the future no longer spoils new calls once the clocks are right. The store's unit starts after `time-sync.target`.
- One store's monotonic clock can no longer delete mail, and an edge whose clock was stepped right no longer hides that mail may have expired. **Format:** a gate's report has `uptime_ms`, which another asks for twice a second. **Cost:** while an edge's clock is over a day ahead, its calls end unsettled.
- A key that is damaged under a running store no longer hides a ledger, stalls its sender or holds up expiry.
- Rolling a proxy back to `84367a9` no longer makes acknowledged mail undeliverable. **Cost:** a cell keeps a second copy of each record.
- A store goes on serving when whatever fills its file system takes its reserve too. **Cost:** about 20 MiB on each disk.
- A store deletes no disk that may hold mail. It keeps it in `data_dir/aside` until the cell is shown to have all of it. **Cost:** space for up to four, and a store with no room waits. **Formats:** the files `member/blank` and `member/copied`, and four more fields in a gate's report.
- After a long power cut, a slow etcd or one damaged disk no longer costs the sound disks, and nor does a younger cell's disk or an etcd that is killed. A loss that was recorded is not declared again, and a cell beyond its quota can record one.
- A snapshot no longer spreads one database's damage. **Cost:** a store that was off for long copies up to 300 MB of log in place of a snapshot. One that needs a snapshot first waits for the other two to hash their databases, and stays out while they differ. All three hash again afterwards, and a node applies no write while it does.
- A recorded loss is not forgotten because clocks were behind in turn, or were all ahead and are set right. **Cost:** if the backend was ahead too, new calls are told of the loss until its time has come. A cell keeps one small key for each proxy and loss.
- A store with a damaged stamp is replaced, and a sound copy does not step out for a store with a damaged ledger. **Cost:** a write that a full cell refuses makes a revision, and stores that differ after a snapshot read each other's mail.
- A store that refuses writes after a snapshot is passed over, a restore into etcd's existing folder is noticed, and one damaged database does not keep a cell of two versions down.
- A follower whose disk has hung stops its proxies for under 4 s, and no longer for good. **Cost:** each proxy and each store reads from etcd twice a second.
- A damaged mailbox file no longer crashes its relay, and one that was first made on a full disk works once there is space.
- A rejoin that etcd refused no longer keeps a cell down after a lost disk.
- A damaged store that has sent a snapshot is replaced, and its copy takes another from the sound store. **Formats:** each mark holds a checksum, and a cell has the key `d`. Earlier versions ignore both. **Cost:** four bytes for each key, and a change of leader in that case.
- A plain copy into etcd's folder is noticed, and so are young snapshots of all disks, unless every store's machine is rebooted. **Formats:** a store keeps the note `reached`, also in its unit's new `RuntimeDirectory`, and gates' reports have two more fields.
- A backup of running stores no longer passes for a restore, and nor do files that a wrong clock had dated in the future. A start that has failed is not tried again with a store that has no vote.
- Three stores whose clocks are behind no longer hide a loss, and one that was dated anew by slow clocks gets its date back. **Format:** a cell has the keys `a` and `e…`. **Cost:** four writes a second until a proxy of this version has seen a new history, for an hour at most. If that proxy's clock is over 5 s ahead, new calls are told of a loss until a proxy with a right clock has corrected that.
- A store whose etcd can't start no longer takes the last write with it, or makes one old disk look like a loss. A restored cell that is full hands out its mail.
- A log that is hidden from a store of `857a11e` passes for an empty disk with no store of this version, and is not shown too soon after a restart or a lost connection. An earlier host reports no loss for one old disk beside a store whose etcd can't start, if that disk's store has this version. **Format:** a gate's report has `undisguised`, which earlier versions ignore. **Cost:** an earlier store hosts only once this one has seen all three wait.
- A flipped bit in a database's index is told from a restore by that database's mail. **Format:** a gate's report has one more field. **Cost:** the gate reads all of such a database.
- Such a store gives way to a sound one even if the third can't start, and is asked for its log again if a copy fails. **Cost:** beside one store that can't start, if either of the other two has an earlier version, the cell waits for an upgrade.
- A new proxy knows under which `memory_s` a call's ledgers were written. **Format:** a cell has the keys `e memory…`, which earlier versions ignore. **Cost:** one small conditional put more in each batch, and a read each second for calls whose tokens have expired.
- Slow clocks hide no loss if they are set right while the two stores that began the history still run, unless they differed, or were behind by more than its age. **Format:** the keys `e step…`, which earlier versions ignore. **Cost:** two clocks that are stepped wrong before any proxy of this version has seen a history can date it too late.
- `meshline status` and `MeshlineStoreOut` show a store that does not serve. **Cost:** one more series for each cell at each of its proxies.
- An etcd that can't start for a while no longer fills the room for disks that are set aside, which kept its cell down for good.
- Nor does it while the stores have two versions. **Cost:** if an earlier store alone has that write and can't start, the cell waits until it does or is upgraded. One of `857a11e` may then report a loss beside a disk that may be a backup.
- A party of the library notices that its cell has gone back behind what it had seen, though no store or proxy does. **Format:** its state has one more field for that, which earlier versions ignore.
- Three slow clocks hide no loss if their stores restart before a proxy comes, and a date that they brought back returns though the stores have restarted. **Format:** a cell has two more keys `e…`, which earlier versions ignore. **Cost:** a date that was rightly brought back returns if two stores start with clocks beyond it before any has seen it come.
- A `member` folder from before a restore is no longer deleted once it has been set aside. **Format:** that folder has the note `served`.
- A cell that was beyond etcd's own quota takes mail again once it has space. It could stay full for good.
- A mailbox file that has filled its disk takes mail again once that has expired. **Cost:** it leaves 256 KiB free, and is compacted while it is full.
- A snapshot of a damaged date or stamp no longer passes for a loss.
- One store's backup can be restored at the others. A machine with a retired cell's disk no longer keeps a new cell down without saying why.
- A proxy's mark follows a reload that moves `directory`, and one that can't be written is logged.
- `relay --check` and a reload check the mailbox's settings and certificates, a relay refuses `endpoints` that list a node twice, and `MeshlineMailboxUnreachable` pages when a cell has no proxy. **Cost:** one more series for each cell at each relay.
- A cell that is restored from copies of running stores, or by `etcdutl snapshot restore`, serves that mail, unless its databases are torn and its logs no longer whole, and loses no later mail. A database with more mail no longer gives way to the other two. **Formats:** a gate's report has two more fields, which earlier versions ignore; all three stores need this version for such a restore. **Cost:** such disks are set aside and stay until you delete them, and the cell takes about 10 s more to start. A disk that may be a backup has its whole database read before etcd starts, and compared at once afterwards. With two torn databases whose logs are no longer whole, the cell waits for the operator.

#### Web pages

- A page in Firefox is heard again after 9 s or more offline. It needs the option `newConnection` for that. It also leaves an edge that dies just after a restart of ICE at once.
- `failOverTurn` tries again in Firefox if a restart has reached no server.
- Two tabs that are opened together with an expired token are not handed the same message.
- A call that has outlasted its tokens survives a restart of all relays. **Formats:** a status and a socket's URL have `admitted`, which earlier versions ignore. **Cost:** a page with an expired token can open a socket for five minutes after its call, instead of two. A client that [keeps asking a standby](../bugs/pages/bug-a-standby-renews-a-voucher-after-the-call.md) can for longer, and now also through a restart.
- A `lost` page ends though the other keeps sending, and a dialog that is open for a minute ends no call. **Cost:** a page that wakes is `lost` 5 s later.
- A listener whose `send` threw for want of room is called again, with the same `id`, once there is room. It is not if it had sent something else.
- With one file, a new tab knows that its call has ended. **Formats:** its summary has `ending`, which earlier versions ignore. **Cost:** one more write as a page ends, which it waits up to 2 s for.
- A load after a call was `lost` only collects, if its token has expired and no edge knows of the call. A goodbye that `072be367` said for a lost call ends later loads as `hung-up`.
- The example backends make a credential file private though it was there before.
- A new tab says who hung up. **Format:** a page's records have `ending`, which earlier versions ignore. `send` returns `Infinity` once a token has been refused as expired. A call that is `lost`, and then denied, ends as `refused`.
- A page asks for its records once, and has at most 16 fragments in flight. **Cost:** a lost answer takes one more round trip, and lost fragments are sent again four at a time.
- What a page says while it ends as `lost` is kept for its next load. Overtaken storage collects with an expired token. A page no longer floods a thin line, and records its last message before it settles. **Cost:** a write, at the end of a load that has been handed a message.
- A page that rings beyond its token's expiry may lose its socket. **Format:** a status can have `joined`, which later sockets show in their URL. Earlier relays and pages ignore it.
- A page with an old state, a copied one or none goes on with its call, and loses no acknowledged message. **Notes, stored records and saved state have a new format,** so both pages must run this version.
- A message waits for a listener, and has an `id`. A full storage no longer stops a hang-up. A denial ends the call for both pages.
- A replaced tab has no message acknowledged ahead of its replacement's, and a page that loses its state is handed at most one message again. **Cost:** a write to the mailbox for each load, a read for each message, and one message for each round trip. Notes have new fields.
- `ended` has the new reasons `lost` and `superseded`, and no longer `state-lost`.
- A page drops late media, and counts it in `call.late`. **It loads a worker for that,** and each packet of audio is 11 bytes longer.
- With the option `play`, `failOverTurn` keeps a spare connection, and a TURN call outlives its server within a second.
- Tracks that both pages add at the same moment are no longer lost. Firefox no longer stops watching a call after the other page's reload.

#### Hostile users

- An observer behind a WebRTC party's own NAT no longer holds up its failover at a relay that the party does not check, if that NAT shows every relay the same port. **Format:** offers and leads name ports.
- A stolen relay can no longer vouch for a token that it has forged, so such a call ends with its removal. **Format:** a directory's comment `# former-issuers`, which `publish` writes.
- False ports from a stolen edge no longer cut a caller off for good. **Format:** the message `CheckPort`.
- A stolen relay can no longer hide the age of a packet that a later one has overtaken.
- A relay no longer crashes on honest TURN traffic with several lanes, or on an empty packet for a WebRTC party. A TURN worker no longer loops for ever.
- A trunk no longer spins, or sends a storm of probes, while an acknowledgement is held up in a queue.
- `meshline connect` exits with 2 when its standard error is a closed pipe.
- What a user makes the fleet do is charged to that user, and reconnecting refills nothing: new TURN calls and allocations, repeated leads and leg state, puts to a mailbox, WebSockets, and connections over TCP.
- A replayed ICE check no longer takes a party's media from a relay that the party uses, nor a forged one its address. No successor sends media to the next owner of a party's address. **Formats:** the message `Absent`, between ICE candidates.
- A replayed check no longer draws a party's media to any relay, or has junk sent to the other party. From another IP address it no longer holds up a failover. **Formats:** offers and leads between ICE candidates each have one more field.
- A stolen relay can no longer freeze a site's link state. A stranger at the admin port can no longer fill a relay's memory or its log.
- What a stolen relay told its siblings about link state, a link's bandwidth or missing voters no longer outlives its removal.
- A recorded join is useless, even with the token. **The exchange has changed,** so `meshline join` and `meshline enrol` must both be new. `join` has `--token-file`.
- `/healthz` covers the TURN workers, and a relay exits if a lane or a worker is stuck for 15 s.
- A denied WebRTC party no longer returns on another credential that it had shown. **Cost:** a session refuses credentials for more than 1,024 users.
- Connections without a credential no longer cost a TURN server its lease. TURN no longer reaches a relay's ports at its `private` or `ipv6` address, or drops an answer over TCP behind media.
- A user's denial no longer locks out another who has taken over her WebRTC leg with a credential of her own.
- A denied WebRTC user no longer stays at a standby that had only heard of her address. **Format:** `Moved` names the users, which earlier relays ignore.

#### The directory and the operator's procedures

- `join` and `fleet` give out no secret that the running relays have rotated, and `status` shows a relay that has missed a rotation. **Format:** the status has `secrets`, which earlier versions ignore. **Cost:** adding a relay takes 2 s longer if a voter is silent, so a large batch of joins can time out, and a new secret must reach most relays before a host can join with it.
- `publish` refuses new lanes for several running relays at once, unless their status shows that they run those already. `publish --wait` works through a tunnel in a fleet without `--open-admin`.
- A line that is put back undoes its removal after a join too. A setting that is taken off its line is not made again. `fleet` refuses a drafted cell that has no lines, and a first run that is killed leaves no unsigned directory. **Format:** `hosts.applied` has two more fields, which earlier versions ignore.
- A relay that gets only small datagrams keeps no lease. **Cost:** a command waits a second longer for relays that it does not reach.
- `deny` does not vouch for a silent relay that may be of `84367a9`. **Format:** the record has `voters.have_leases`, which earlier versions take for a comment. An existing fleet gets it, and a new serial, from the first command that reaches every voter.
- A relay stores its directory again if that is deleted. `deny` finds relays that the operator's file has yet to move. A site that is put back is again its neighbours' neighbour, also of one that was away with it, and a new cell's names are looked up anew.
- A proxy with an empty `cell-N-ca.pem` fails `--check`, and does not start.
- A new proxy gets the default limits if a running one has them. `publish` prints changes of a cell's limits. `meshline fleet` refuses a new cell at a listed one's address. A retired cell must stay until its mail has expired.
- A `meshline fleet` that is killed does not lose a setting that is new on its line.
- One relay that refuses a directory does not stop its publication. `publish --serial` keeps the denials that relays show. A folder that has not changed does not change a cell's limits.
- `mint.py` says so if it can't read a directory, and is not held up by one slow relay. **Cost:** `meshline publish` refuses a file that is not TOML 1.0.
- A cut-off minority loses its lease though one of its relays is in a crash loop.
- A proxy whose folder is old gets the limits that the directory records, and none is certified by an authority that is not its cell's. **Formats:** a new cell's record has `authority`.
- `hosts` is not taken for old after a restore that rounds its date, and a join does not make an old one pass. A join keeps the settings of a site whose last relay is being removed. A folder whose name a colleague's host has got is renamed.
- A removed host's key stays out, whichever version removed it or has published since. **Cost:** `meshline fleet` refuses a line with `keys=` that is not listed; that host must join. **Formats:** a join's request has `was_published`.
- A change from `hosts` that is undone in `directory.toml` is not made again, a line that is put back undoes its unpublished removal, and an unpublished option outlasts a fetch. **Formats:** the record's `options` have `draft`, and `hosts.applied` has three more fields.
- A relay that has yet to catch up answers `GET /v1/directory` with 503, unless the request has `If-None-Match` or the query `?any`.
- A directory that follows a removal at once no longer costs the removed relay's calls packets.
- `publish`, `deny` and `join` succeed only once most relays have the change in force and on disk, and an old folder or a second operator can't undo it. **Formats:** a directory's text begins with
  `# replaces` and `# non-voters` comments; relays have two more messages, two more admin paths, and a file `directory.toml.promise`.
- `deny` amends the fleet's directory, and publishes no other edits. `meshline fleet` signs only a fleet's first directory.
- Keys and directories are written whole and synced, and the operator's folder is locked.
- A relay that starts serves nobody, on any port, until half of the voters vouch for its directory, or all have answered. **Cost:** a fleet's first start, and any after most of it was down, waits for every voter or for `publish --serial`.
- A change needs more than half of the voters, counting those that it removes, and a change of voters takes two serials. **Formats:** the comment `# former-voters-differ-in`, the operator's file `directory.toml.unconfirmed`, a joining host's `provisional.toml`, more fields in relays' statuses and votes, and a count of lost voters in each site's link state.
- A denial takes effect though the relay's disk is full or hung, or the directory does not fit its configuration.
- A relay that wakes from a pause, or is cut off from most others, starts no calls until it has checked its directory. `deny` and `publish` wait up to 4 s for that, and longer in a large fleet.
- A relay whose link is too full for a change to arrive starts no calls without it. **Formats:** LSAs and deltas name their site's newest directory, and the relay that has it if only one does, and there is a signal `Holds`. **Cost:** no new calls at a relay that is over 2 s behind most voters.
- A clock that is put right is believed within a second, and a step ends no admitted call. A token is no longer good for up to 2 s after its `exp`.
- Admitted calls outlive a removed issuer or fleet secret, even through restarts. Pages [do not yet](../bugs/pages/bug-pages-without-their-issuer-die-with-the-fleet.md), if all relays restart together. **Formats:** the signals `UnknownToken` and `Vouch`, and two messages between ICE candidates.
- A web page in an admitted call can open new sockets after its issuer is removed, also once its edge has died. **Cost:** a `Vouch` in answer to each candidate's offer.
- A relay that wakes from a pause takes nothing that waited through it for an answer. **Format:** a relay's status has the field `asked`.
- `deny --user` ends WebRTC calls too. **Format:** a ufrag of version 2 names the user; **your backend should mint it** (see the examples) once every relay is upgraded.
- A stolen relay can mint no WebRTC call. **Formats:** the issuer signs each ufrag, which is 88 characters longer, and the directory has `signed_ufrags`. A new fleet sets it, so **your backend must sign** (see the examples). An older fleet [sets it last](../../docs/use/webrtc.md#the-credential).
- Nor can it mint a TURN allocation, if your backend [signs user names](../../docs/use/turn.md#signed-names) and `rules.signed_names` is set.
- `join --replace` hands out the fleet's present keys. The id of a removed site is not used again at once.
- A call can move to a relay whose key has changed, even if its edge has restarted since. **Cost:** a caller asks its edge about each relay that has not answered. **Formats:** two new messages between caller and edge, which older ones ignore.
- A join amends the fleet's directory by its own relay, and `meshline fleet` applies only what has changed in `hosts`, prints each change, and refuses a conflict. Neither undoes a published change, lists a removed key, or uses a name again.
  New relays get the fleet's options, secrets and cells' limits. **Formats:** the directory's [`# fleet.` comments](../../docs/operate/directory.md#the-record), which earlier relays ignore, the operator's file `hosts.applied`, and `limits` in a relay's status.
  **Cost:** about 50 bytes of directory for each relay that was ever removed. `--turn`, `--open-admin` and `--state` stay until you edit the record. A join founds no cell, unless it is a fleet's first.
  Without `hosts.applied`, a host can be added only after one run without its line, unless the fleet has no record yet and the line has no `keys=`.
- `deny` and `join` keep the comments in your file, and an edit that is saved while they run. No command replaces a relay's copy by an older one. An old buffer undoes no denial, and a change that was not confirmed can be undone.
  **Formats:** the operator's file may have `# unconfirmed` lines. **Cost:** a file that is ahead of the fleet needs its `# replaces` line, or `--serial`. A relay that runs from `fleet/` needs the runbook's copy after a change of lanes.
- A lease begins expired, and ends in any part of a large site that is cut off, or at a relay that can't read the newest directory. Such a relay fails `/readyz`. A site's leader advertises a link as down when it hears none of its gateways.
- `deny` and `publish` no longer vouch for a relay that was overruled, and fail while one that is too old to vote lacks the change.
- A denial ends a TURN allocation however often it is refreshed, and a WebRTC party's media whichever of its credentials named the user.
- A relay with an old disk catches up though a lower-numbered one is silent.
- A new relay becomes a voter only once it has caught up, so hosts without trunks cost the fleet no calls. A removal that stops halfway can be run again. **Cost:** a voter's removal is in force one serial later.
- A promise that is left over no longer stops every command in a fleet that is slow to ask. A replaced publisher's key signs nothing, and `publish --serial N --sign-only` signs without a relay.
  `publish --to` reaches a relay whose directory was never confirmed. `enrol` lets thousands of hosts wait. systemd never gives up on a relay or a store. **Format:** a space in `# non-voters` is written `%20`.
- `publish` prints each change, and keeps denials that the file lacks. **Cost:** only `deny --undo` or `--serial` takes one away. New relays get a TURN secret of any text, and a cell or relay that was never published is added again with the same files.
- A reload that changes `directory` writes the directory there.
- A voter restarts though relays that have never run have all the places of gateways.

#### A packet's age

- A stock client's stream is still timed after its numbers have wrapped elsewhere, or its timestamps have stepped back. TURN drops the copies of DTLS 1.3 too.
- Two WebRTC calls are no longer crossed when a NAT gives one party the other's port and they have different edges, or one edge and one SSRC.
- The first packets on an idle trunk with a very short round trip, such as those of a failover within a site, are no longer dropped as late.
- A relay that is paused or starved no longer sends WebRTC and TURN parties late packets. Their media takes more system calls.
- Media stops going to a WebRTC party's address when that falls silent, or another call takes it.
- A last mile's whole round trip counts in a packet's age, for TURN too. Paths within that much of 400 ms no longer carry media.
- Calls that would not be heard are refused as `unreachable`, and `interrupted` has the new reason `late`. Links with jitter, or whose route has grown longer, no longer silence their calls.
  The edges' leg state, the ticket and the relays' handshake each have one more field.
- A caller with a slow last mile whose site goes dark turns to a site from which it is heard.
- A queue on a WebRTC party's uplink counts in its packets' ages, as does a stop of a TURN client's, and an edge's filter of duplicates forgets nothing too soon.
- A change of edge no longer sends a WebRTC party any packet twice. It loses about four more, or a round trip's worth at a site of under three relays. **Formats:** a flag in the overlay's header, and three messages between ICE candidates.
- A pause can no longer make a write over TCP late. Over TLS it closes the connection instead, and packets need 25 ms to spare.
- A queue on a stock client's uplink counts whatever its codec, and over TURN too. A TURN server now sends a client that does ICE an unsigned Binding request every 2 s, in its peer's name.
- A queue on the uplink of a TURN client with ICE still counts after its media has moved to another pair.
- TURN stops sending to an address at which another client shows a credential, until its owner is heard. **Cost:** a client that only listens, and allocates again from the same socket, hears nothing until its next request.
- A TURN client that never met its peer no longer reaches the port's next owner. **Format:** a repeated hello states its pair's age. An earlier server ignores those, and joins at the first hello or when its own client names the address.
- The session of a party that has left no longer draws the next owner of its address from its edge.
- A relay that doubts a WebRTC party's address no longer takes another call's stream from there for the party's. **Formats:** `Absent` and `Moved` name the party's streams. **Cost:** a failover can wait for the party's next check if the party is silent too, or the standby has lately lost it. So can a party that comes back with only a new stream.
- A packet that was overtaken or copied on a stock client's uplink is no longer taken for new.
- TURN drops the copy of an RTP packet that its receiver can't have asked for again. **Cost:** so it does a repeat that a sender makes unasked, also of other data that begins and counts as RTP does.
- A link that is slower one way no longer makes packets late, if the hosts' wall clocks are right. **Keep them set.** After a step the higher age counts, so restart a relay whose clock was a little wrong once it is right. **Format:** a relay tells its peers of a step, in a probe.
- The last mile of a TURN client without ICE counts in full. Any client whose allocation took over 200 ms gets error 438, and a call that its last miles make late gets 508, also if its samples were slow only by chance. `clients/js` drops late media through TURN too, by default. **It tries a worker as it is imported.**
- A new trunk no longer corrects ages for a route that has ended. **Formats:** one more field in the relays' handshake.
- A queue on the uplink of a TURN client without ICE counts for other codecs than Opus too, and audio that was once taken for Opus no longer falls silent. A stop counts from the second packet, and in video too, and a telephone's key does not hide a queue. With ICE, a queue counts from any stream's second packet, and also without RTP. **Cost:** a TURN client that sends neither RTP nor DTLS is challenged every 80 ms.
- Firefox connects again if it moved just as the other page came back from a reload.
- `quality` events count all loss since the one before, also of packets that grew late inside the library. A keeper counts each call once, and records show the gap of a WebRTC party whose site went dark.
- A queue on a stock client's uplink still counts after its edge, or its TURN pair, has changed. **Cost:** a stream that begins long after the last challenge can lose a round trip of its last mile.
- A WebRTC sender's edge drops the copies that its uplink makes. **Cost:** a digest of each packet, and a repeat of the same bytes no longer repairs a loss between the edges.
- A packet is dated however many have overtaken it. **Cost:** a step back of the timestamps by 32,768 packets or more silences a stream for a second.
- A denied WebRTC user can't pass for her successor at a new address. **Cost:** such a successor's standby learns of a new address only by a check.
- A running call that a NAT moves to the address of a WebRTC party that has just left is known by its audio, and no longer passes for that party. **Cost:** a gateway that goes on with one call's stream in another waits for its next check.
- TURN stops sending to a client of ICE that has left its address, after 0.7 s. **Cost:** a silent client answers up to five challenges a second, and hears nothing while its uplink is dead.
- Nothing comes late through a relay that first met a stock client while its uplink had a queue, or because one echo has overtaken it.
- A packet that a WebRTC sender repeats at its next edge is not sent twice. **Format:** the leads of such a sender have one more field, which earlier relays ignore. **Cost:** it loses up to 400 ms more at a change of edge. If it is far away, another site takes it over one round trip sooner, to keep that under a second, and so more often on a false alarm.
- Two WebRTC calls with one SSRC are no longer crossed when their ports change, and a party that sends only video no longer passes for the last owner of its new address. **Cost:** parties that share an SSRC at one edge wait for their next check.
- TURN drops a copy of a data channel's packet, and sends a client that has left its address nothing from peers outside the fleet either.

#### Recovery

- A call whose issuer was removed can't be admitted again after its hang-up. **Formats:** edges have a new signal, `Ended`, which earlier versions ignore. A caller with a voucher says in `Attach` whether it has had a goodbye, so a call that was only `lost` can come back. So can any call of an earlier library.
- A call outlives the replacement of its credential's relays, and their move to new addresses. A state file holds what edges have told of those, and of ports and keys. **Formats:** the messages `Edges` and `CheckEdges`, and a field in state files, all of which earlier versions ignore. **Cost:** up to 500 bytes every 10 s to a caller whose credential is out of date.
- A call whose issuer was removed outlives an absence, and a restart of all relays together. **Formats:** the message `Vouched`, and a voucher in the greeting. **Cost:** a voucher is shown only after 2.5 s without an answer, since earlier versions can't read it.
- A party that joins again ends its earlier process even if both only talk. It is still heard after 1,024 starts.
- Video comes back after a dip of a last mile or a circuit breaker, even if its sender is muted. A relay that wakes no longer leaves calls with an old video limit.
- A long message no longer stops audio on a thin uplink. **Cost:** one of 16 KiB takes three or four more round trips to the edge, and more if jitter begins with it.
- `quality` and `over_rate` count the app's own packets. Loss is 0 while the other party is muted, and an outage is not over the rate. A large packet of which the edge would drop a part is dropped whole.
- Two lanes no longer spin, setting and lifting the limit of a thin link.
- Link state backs off while hosts are late, so a short pause no longer leaves a fleet collapsed.
  So do the probes of idle trunks, load reports and the directory's announcements. **Cost:** a host that has just stalled finds an idle link dead up to 450 ms later, and a relay takes 3 s to announce to a hundred neighbours.
- A site's only relay, in a fleet of two sites, tells its callers when it loses packets.
- Callers leave an edge that has lost the other relays, which tells them so in a new message, `Isolated`, and fails `/readyz`. Smaller cuts between relays are routed round.
  Scenarios have a new fault, `sever`, and the sweep has `--severed`.
- Such a relay also gives up its WebRTC parties, and draws none from working edges.
- Siblings use their public addresses while their private network is down.
- Running relays stand in for gateways that are listed but not yet started.
- Gateways brake when a deep queue fills faster than the estimator can see. One gateway's loss, or a starved host, no longer collapses a link's estimate.
- On a link with no quick way round, video waits while acknowledgements are overdue, and the link's rate is measured as its queue drains. Thin links spend less on probes and acknowledgements.
  **Cost:** when such a link suddenly grows longer, its video stops for up to twice the added delay. **Format:** gateways' reports have two more fields, and a relay may delay its acknowledgements.
- A caller no longer goes back and forth between an edge that was lossy and one that is too far. The simulator's judge no longer takes a trickle of audio for recovery.
- After a link has grown longer, its gateways send no video that can only be late, and don't take the delay for a queue. **Cost:** on a path of over 300 ms, a break of 180 ms cuts video both ways for a second.
- A short queue no longer takes a link's first estimate below its audio, and a call that gives way keeps its audio. **Cost:** that audio can add 90 ms of queue to admitted video. Audio on a lapsed ticket can't.
- A fall in a link's MTU is less often taken for congestion. **Cost:** a policer may be found a round trip later.
- A pause in a handshake no longer leaves a dead trunk that counts as healthy.
- A state file has the latest ticket, so a party resumes after the fleet secret was rotated, and keeps its bandwidth. **Cost:** a write about every 10 s.
- Calls go on when a site's only link is cut, as in a fleet of two sites: one party moves to the other's site, and if it can't, the other moves 600 ms later. So does a caller whose edge and standby together lose the gateways of a large site.
- Calls leave a relay or gateway that has grown slow, and stay away for as long as it is.
- A backup that shares a risk or a site with its primary is replaced when a disjoint one is back. **Cost:** a search for a path every 1.5 s, for each leg that has such a backup.
- A caller keeps its video at a fallback site that has no link to its home.

#### Recovery for WebRTC and TURN

- A WebRTC call whose home site was removed outlives a rolling restart, though its credential has expired or its fleet secret is gone.
- A party that can't yet follow its new edge is still heard, and a first edge that comes back no longer keeps its media. One whose call is late from another site goes home at once.
  A former edge has no reservation, so it carries that party as best effort, except for the first 0.3 s if it asked for the move itself.
- A former edge carries such a party through a pause of 0.9 s, and one late packet sends no party home. **Cost:** a drain takes up to 0.6 s longer.
- A standby can take over a party that has just changed its address, unless its NAT filters by source. **Format:** a new message between relays, `Moved`.
- A party is moved when its own path fails, when its edge restarts quickly, and past a standby that was paused. Firefox moves without incoming audio.
- The edge's shaping no longer splits frames or makes them late, and TURN no longer takes a burst of audio for video.
- A party is also moved when its path fails only towards it, for which edges challenge each party five times a second.
- A new WebRTC call connects only once its edge has a successor, and it has moved to a sibling with capacity. One that would not be heard is refused.
- Relays no longer take a party from each other when it, or its home, comes back, or when they have lost their siblings. A distant site takes over sooner, and the right one does.
- At the minimum rate, three frames a second pass, paced, and more where there is capacity to spare. DTLS that is a second old is dropped.
- A party no longer swings between two edges, or loses a restarted candidate, after relays were added under its call, however many, and even if its fleet secret is gone. **Cost:** an edge that is no longer listed sends two signals every 2 s while a candidate is missing.
- Expired credentials can't fill a link ahead of media. **Cost:** the search for such a credential's edge is best effort between sites.
- Nor can a WebRTC party that goes on checking relays and answers none of them. **Cost:** after 15 unanswered offers, a candidate's next ones cross a link as best effort.
- A TURN client is not silenced for good because its video's timestamps lag, or its ICE agent stops answering. A clock that is kept right by steps no longer overstates ages again and again.
- One long pause no longer hides the next stop of a TURN client's uplink. Nor do many right steps of a clock hide a large wrong one.
- A TURN client whose timestamps go back is no longer silenced or delivered late for that.
- A page in Chromium keeps its standby through later offers. **A bare client needs [one more step](../../docs/use/webrtc.md#what-the-app-does)** for that.
- Firefox keeps its DTLS role when it restarts ICE, so a Chromium page can still add tracks.
- A WebRTC party is judged by the credential that it now uses, and one whose home was removed can start a call.
- A TURN allocation keeps its realm through a reload, and a request over TCP to a relay that is starting is answered.
- A TURN client is heard soon after a queue on its downlink has drained. **Cost:** 12 challenges a second while its last mile is 40 ms slower than it has been.
- A standby that doubts its party's address no longer waits for a check. **Format:** leads name the party's streams.
- Video alone over TCP goes on sooner after its relay's pause.
- `failOverTurn` knows a server by a URL without a port, and does not move a call with video for a mute. **Cost:** it leaves a dead server 80 ms later.
- A page's call outlives the replacement of all its credential's relays. **Format:** a relay's `status` can have `new_edges`, which earlier pages ignore. The page saves them in its storage.
- A WebRTC party that comes back with a credential for more video gets it.
- A stock party of an admitted call can come back for two minutes after its edge has given it up, though its credential has expired.

#### Admission

- A party that resumes with a ticket, and is not let in, is `refused` as `expired` after a minute. It used to be told nothing.
- A WebRTC party that dials again and again is admitted once there is room, and a denial does not refuse the leg's next user.
- A WebRTC party that comes back after its reservation has ended needs a new grant. **Formats:** leg state says so by a rate that earlier versions take for no limit. **Cost:** on a full link it is refused.
- A site's first relay no longer stops new calls by crashing and restarting quickly. **Cost:** after any quick restart a sibling leads for 5 s.
- A leader that was just cut off, or is slow, no longer lets a full link be overbooked. **Format:** `Tight` marks a partial list with a link from a site to itself, which earlier versions ignore. **Cost:** if a leader fails within 3 s of a split, new calls wait 2.2 s.
- A ticket of over five minutes no longer starts a call with an expired token, or at an edge without a lease. **Cost:** such a call is lost if both parties fail over at once to relays whose clocks are that far ahead.
- A removed issuer's token starts no call in a session that was already open, and a party that only rang gets no voucher. **Cost:** a party that is ringing at the removal can't move to its standby.
- A joint increase goes to both parties or neither, also if one asks for no more than the other has, or at the last moment. An increase is not refused for the other direction, or because its leg has just moved.
- At a fallback site a change of rate no longer cuts the video, and an increase that the link can't carry is refused. **Formats:** leg states have one more field during such an increase. **Cost:** it takes one more round trip.
- A sibling's ticket is judged by that sibling's clock. **Formats:** the signal `Clock`, every 5 s.
- The rate event falls to the video that fits, for an app whose packets or audio cost more than was reserved for.
- Refused calls no longer spoil admitted ones: all that a call causes before it is admitted is best effort.
- No more calls are admitted than fit after a fleet restarts, while parties are away, or while a site is split. If there are too many all the same, the last give way.
  A site that starts is ready 4.5 s after it begins to serve (it was 2.8 s), and a vanished party's bandwidth is kept for 74 s (it was 30). There are new signals, `Audit` and `Warm`.
- Calls that ask for the last bandwidth at the same moment are no longer all refused. A refusal can take a few round trips longer.
- A relay allows for the processor time of calls that it has only just admitted, and puts off handshakes before it drops video. Simulated relays with a `core_share` refuse calls as real ones do.
- Calls keep their video when they go home to a site that has returned, and are not moved onto a link that is known to be too narrow. A leader that was cut off no longer spreads false link state.
- An old ticket no longer takes back bandwidth that its call has given up. A leader that is no gateway of a narrow link hears what it carries. In a surge, new callers dial no other site.
  There are new signals, `Resumed`, `Released` and `Limit`, and a ping can be answered with "busy".
  That also holds if the party lies about why it has come, and after a hang-up if its edge has died since. **Cost:** the signals `Lowered` and `Forgotten`, between siblings; up to eight for each hang-up.
  They take nothing from a call that has raised its rate again, or has yet to get its new ticket. Relays forget them when any relay is removed.
- A caller that is away keeps its place at its home site, and one that left an edge by mistake keeps its place there. A call that was denied its bandwidth sends minimum video until it is granted,
  and does not wait for a grant to leave a path that is too slow. A video call whose fallback site is narrow bears 100 ms of silence before it moves there.
- A call that began away from home goes there only once it has been granted a place, and a browser that has forgotten its home keeps none. A browser goes without one if its path queues or loses. **Cost:** such a call goes home a few seconds later. **Format:** edges have a new message for callers, `StayAway`.
- A call that a fault has displaced keeps new calls off its old path, asks for that path when it goes home, and takes a path that has no backup. **Cost:** more calls are refused while callers are away.
- Callers from another site are counted once, and go home at once if that site is short of capacity. Backups that loss has left no room for are revoked. **Formats:** two new messages, `Crowded` and `GoHome`.
- A displaced call's claim no longer keeps that call out, when its edge has backups for very many paths.
- Callers no longer leave a site's last relay because a paused sibling wakes.
- A relay that knows that it is losing packets keeps half of its bandwidth for repair. **Cost:** it refuses calls sooner. A call is no longer refused because its edge was full long before the other party joined.
- A relay admits no call between two spells of overload. **Cost:** it can refuse calls for up to 7 s more.
- An idle link forgets a loss that is over, and so gets its capacity back. **Cost:** one whose loss comes and goes is trusted sooner.
- A ledger no longer stays overbooked with backups because some parties are silent, or because a path meets one shared risk twice.
- A stall of up to 100 ms of both its edge and its standby no longer moves a video call to another site. **Cost:** when that site really fails, it moves about 20 ms later.
- A site's first relay no longer stops new calls by failing again and again: it has the lead back only after 5 s. **Formats:** two new signals, `Incumbent` and `Heeded`. An earlier relay counts the first as malformed, and while a site has one, rank alone decides who leads.
- A new call does without a transit site whose leader does not answer. **Cost:** it waits 3 s first, and may begin without a backup. A leader's lane that can't be reached, and a link that flaps, stop no calls either.
- A new caller that its home site sends away goes to another site. If none takes it, it is refused as `unreachable`, and no longer for `capacity`. **Cost:** that refusal takes 5 s or a little more.
- Two leaders of a large site learn of each other even if one is no gateway. A leader that alone has lost a link's gateways stands aside. **Formats:** a new signal, `Unfit`. It has no effect while the site has an earlier relay.
- A call is refused if only its way back is too slow, or if its only disjoint backup is full. **Cost:** a disjoint backup of over 290 ms is now preferred to a quicker one through the primary's transit site.
- An edge that was cut off releases the bandwidth of calls that moved or ended meanwhile.

#### What is reported

- A TURN call that a long cut or its far server's death ends is blamed on the overlay, and the next call between the same allocations has its own record. **Format:** an edge's half of a record says whether it is a TURN call's.
- `--check` refuses ports that clash. The dashboard shows a directory that a relay can't store or use.
- `status` and `trace` include relays that the operator's file lacks. Only those are asked at a published URL. **Cost:** they wait twice for a silent relay then, and `trace` always does.
- A WebRTC call that ended just before an edge was stopped, or before one of its two edges crashed, is logged. One whose party was away and came back is not logged as short. **Formats:** an edge's half of a record has two more fields. `blame` can be `"unknown"` if only one edge has reported, which is counted in `meshline_calls_bad_unknown_total`. **Cost:** an earlier `trace` or dashboard does not find such a record.
- A record keeps the harm that a party saw before it resumed from its state. **Format:** a state file has one more field, which earlier versions ignore. **Cost:** one more write when media becomes unusable.
- A call's record no longer blames the overlay for a party that was offline, or a last mile for G.711's silence. It keeps a cut that the edge saw before its party restarted.
- A call is no longer logged twice when its keeper is restarted between its parties' ends. **Formats:** a relay that stops may leave a `.halves` file beside its copy of the directory. It also has the whole records of the last two minutes, since a party that is still closing is reported again.
- `over_rate` counts a large packet once, and not each piece. **Cost:** a payload that exactly fills its pieces takes one more, which is empty.
- A call's record blames a final silence, or an edge's restart, on the stretch that caused it. It is not shortened when a party joins again, or lost when its keeper is stopped. **Formats:** a party's report of its meter has one more number, and edges have a signal `Restarted`.
- A relay that is cut off shows links as `unknown`, exports no figures for them, and gives no route. **Formats:** `/v1/route` has `is_cut_off`, and the status's `directory` has `is_waiting`.
- `MeshlineLinkDown` does not fire for two sites that have no link, or `MeshlineReloadRejected` for a relay that only lacks its lease. A relay that drains its TURN allocations is `draining`.

#### The checks

- The check from outside has lost its excuses, has stories for the faults behind these bugs, and gives a verdict for each of [the promises](../../tests/outside/PROMISES.md).
- Every pinned world is held to all four promises. The simulator's judge no longer makes two false verdicts, and a clock's step excuses nothing.
- A packet that reaches a WebRTC party twice breaks the second promise in the lab and the simulator, though SRTP drops it.

### For apps

- Stock WebRTC clients outlive their edge, with [one edit of the session description](../../docs/use/webrtc.md) and no library.
- [`clients/js`](../../clients/js/README.md) gives web pages call control, new standbys and reports of interruptions.
- A call [raises and lowers its video rate](../../docs/use/clients.md), and the app is told how much to send and why.
- [Audio goes first on the last mile](paths-and-hops-in-full.md#the-last-mile). 40 kbit/s of it take 70, where they took 79.
- Callers find their nearest site, the path's MTU, and [a way through](../../docs/use/networks.md) over IPv6 or TLS.

### For operators

- [The directory](../../docs/operate/directory.md) is signed, and spreads by itself: `meshline publish`. Copying the file to a relay no longer does anything.
- A new host makes its own keys with `meshline join`, and `meshline deny` ends a call or bars a user.
- Each call leaves [a record](../../docs/operate/records.md), and the share of calls that survive a failure is a metric with an alert.
- Each relay has its own number of [lanes](../../docs/design/lanes.md) and its own admin token. The directory's top-level `lanes` is gone.
- Links have [prices](../../docs/design/routing.md#price) and shared risks, and siblings can use private addresses. A third fewer bytes cross between sites.
- There is a Debian package and a Grafana dashboard.
- A generated mailbox cell uses mutual TLS, and starts only with [a tested version of etcd](../../docs/operate/mailbox.md).
- TURN uses all of a relay's cores, and has quotas for each user. Changing a relay's key now takes a restart.

### Inside

- [One rate estimator and one scheduler](../../docs/design/congestion.md) serve every link, whatever its queue.
- The crates are in [three layers](../../docs/design/architecture.md#the-layers), and use the field's words.

## 0.1.0

The first working version: the relay, the client library for Rust and C, TURN, the mailbox, the simulator and the lab.
