# The rules of call control, as the manual had them at `61ee3f41`

The manual now leaves out the rare conditions, so they are kept here. What this says of one file, of calls without a mailbox, of takeovers and of denials
[has changed](../decisions/call-control/one-protocol-for-every-mailbox.md).


A message that Meshline **acknowledges** is delivered exactly once and in order. An acknowledgement means that the
message, and all before it, are with the other party's app or on a quorum of disks. A second receipt, **delivered**, means
the former. This page is the callers' side, in `crates/core/caller/src/control/`; mailbox.md is the store's,
and pages.md says how a web page differs.

Relays keep nothing, so their crashes cost only time.

## Fragments

A message of up to 16 KiB is cut into *fragments* of up to 1,100 bytes, numbered from 1. A hang-up is one more fragment,
the *goodbye*, so it arrives after every message. The receiver's *cursor* is the last fragment of the last whole message
that its app has dealt with. It takes only the fragment after that, whichever way it came. A *note* carries fragments and receipts directly between the parties.

```text
sender ── note: fragments ─────────────────────────────▶ receiver     first
       ◀─ note: cursor ──────────────────────────────
       ── check ─▶ mailbox   ◀─ not replaced                        = acknowledged, and delivered

       ── put ─▶ mailbox ◀─ fetch ───────────────────               if no receipt comes
       ◀─ stored
       ── fence ─▶   ◀─ no goodbye                                  = acknowledged
```

A fragment goes to the mailbox when its receipt is two round trips and 60 ms overdue, or at once if the other party has
not joined or has been silent for 2.5 s. The sender keeps it until it is delivered, and sends it directly when the
other returns, so a call that is under way goes on delivering messages while the store is down, unless a party restarts, is paused or is cut off meanwhile, or one with a state file sends a burst. Each retry goes to another proxy. The first comes after twice the time that such requests have been taking, within 0.6 to 3 s.

The receiver fetches on joining and on leaving, every 1.5 s while the other party is silent, and when a fragment stays missing.
A healthy call costs the store two writes and two reads for each party, and at most one read for each message. A sender with a state file adds a write.

## The record

Each party keeps one small sealed *record* in the mailbox. It is replaced by compare-and-swap, and every fetch returns both parties' records, read together with the fragments.

| it says | it is written |
|---|---|
| which *incarnation* of the party is live (one run, from a start to a crash) | as that joins |
| which state it came from, whether that was old, and which others it has replaced | with it |
| that the party has said goodbye, and after which fragment | as it hangs up, or is refused or denied |
| that it still holds a message for its app, in a call that is ending | as that changes |
| how far the party has had receipts, also for the messages of sixteen earlier incarnations | when fragments that it stores lie beyond them; with a state file, after each |
| how far the party has dealt with the other's messages | when some of those are in the mailbox |

So the mailbox knows where a receiver must go on, even if neither party does.

## The check

A receipt does not show that its message came in order. The sender may have been replaced, and its replacement's messages acknowledged by the mailbox, without either party knowing.
So the app is told `acked` and `delivered` only once a read of the record, sent after the message was written, still names this incarnation. That read is the *check*. It goes out with the message,
covers all that were written by then, and relies on no clock. A fence counts as one.

**While a cell is down, no message is acknowledged, even if it is delivered.** The alternative is worse. There is no check if the mailbox is one file, or if the fleet has none.

A sender that resumes no longer has the messages that the mailbox acknowledged, and a receipt names only the last that came. So they are called `delivered` only after one more read, sent after
that receipt, shows that the cell has lost nothing.

## A cell that is in doubt

A cell that may have lost mail is used just as a sound one: with records, checks, and one stream after the other. It only stops vouching. Both parties get
`Forgotten`, only receipts acknowledge, an earlier incarnation's stored messages are not called `delivered`, and the call can't end `settled`.

A sender that is still there stores again all that has had no receipt. It writes its record again if that has gone back, and looks for that whenever its receiver stays in an earlier stream.
If the sender is gone, a stream is delivered up to the first fragment that was lost.

## Hanging up

A party that simply left could be sent a message that is stored, acknowledged and never fetched. So both write, and then read:

- A party that leaves records its goodbye, **then** fetches until nothing more is there.
- A sender stores its fragment, **then** fetches (the *fence*), and acknowledges only if the other's record has no goodbye.

Whichever way they race, one sees the other: the message is collected, or it is never acknowledged. This holds even if the
goodbyes went directly, since another incarnation of either party may be at work. One that joins after its party has said goodbye sends nothing, collects what is left, and ends. Its receipts acknowledge nothing new, unless a cell's record shows that its party has not ended settled: that has no goodbye, or says that a message was still being read.

**A party that is hung up on says goodbye after the other's last messages.** It may hear of the hang-up first, and then only stops its media. It gives them up after half of its `linger` without progress.

A call ends `settled` only if the party has dealt with every message that was, or ever will be, acknowledged for it, and a cell has the record of that. If the mailbox does not answer, the party
tries for its `linger` (60 s) and then ends with `settled` false; joining again collects the rest. That time does not run while its app is busy with a message. Each receipt starts it afresh, and the summary counts the party's own messages that were left `unacknowledged`. It is also false if a message expired, came only damaged or is from the library of `84367a9`, or
if the store may have lost mail.

A refusal is settled in the same way, since the party that rang first may have been told that its messages are safe. The
goodbye then holds the refusal, so both parties learn of it, and trying again takes a new call. So is a denial: edges let a denied party record
its goodbye and fetch, and nothing else. So a goodbye takes the place of any write that is still being tried. In an admitted call the other party settles that as a hang-up, and then has `refused` and ends with that reason. A later run with no messages leaves a recorded hang-up as it is.

A party whose record has a goodbye is not waited for beyond 60 s of silence, and the call then ends as its hang-up.

**A call that is `lost` has no goodbye,** since the party may be going on elsewhere. It stores and collects what it can, and with a cell it ends unsettled.

**An expired token may collect, and finish what its party said in time.** A run that no edge has let in only reads the mailbox. What it says counts once an edge lets it in, or a later run with its state. Until then its hang-up is not even saved.
If it is refused as `expired`, its party has a record or its state says that it was let in, and mail or a goodbye waits, it drops what was said from outside, takes over and collects. That works for a day after `exp`. Otherwise it writes nothing, and the mail waits.

It can't carry the call on, so it must not replace an incarnation that can. It takes over at once if its own state wrote the record, or if either party has said goodbye and the record shows no message that is still being read. Otherwise it waits until
the record has not changed for 63 s, and leaves if the mail is taken meanwhile. A live incarnation writes its record every 20 s while mail waits. **`expired` is no goodbye,** so a token that is minted again is still of use.

A party that joined in time may wait beyond `exp`. Its edge gives it a proof of that, which any other edge honours for ten minutes after `exp`, unless the party has restarted. Without it, it takes two edges' word to refuse the call.

## Restarts

With a state file, the sender saves a fragment before sending it, and the receiver saves its cursor before giving the
receipt. While the file can't be written, a party sends no message and is handed none.

No incarnation continues the numbering of another, since it can't prove that its state is the latest. Each writes a *message stream* of its own:

- A stream is named by its turn and by its writer's *mark*, which is 32 random bits. The mailbox's numbers hold half of the mark, and the other half is sealed with each fragment.
- It takes over by writing the record, with a stream later than the one there. From then on the store refuses the earlier one's puts.
  An earlier incarnation that is still running learns of this from its next note or fetch, or from the note that its media draws, and ends as `superseded`.
- The other party may not know of the takeover either. So an incarnation that was paused for over 1.5 s sends and takes no message until it has read its record.
  One that had no edge for over 1 s sends none. A hang-up does not wait for that.
- Until it has taken over, it sends and takes no message. Media does not wait.
- The receiver finishes one stream before the next. A stream is finished when a fetch shows both that a later one has taken over, and that the next fragment is not there. While its messages wait their turn, the later streams are fetched.
- An incarnation that resumes carries its unacknowledged messages over into its stream. A message is identified by its writer's mark and its number,
  so the receiver knows those that it has had.

**While the store is down, a party that joins or restarts has media but no messages.** Neither party can tell then whether another incarnation has left acknowledged messages, which must come
first. An app that knows that this is its party's first join can say so (`is_first_join`, `--first-join`), and then does not wait. A hang-up gets through in any case.
A mailbox of one file that does not answer is waited for only 1.2 s, and the other party then decides which incarnation is live, as it does in a fleet without a mailbox.
If a sender without state has left messages in that file, they are passed over, and the receiver is told when the file answers again (`PassedOver`).

| a party restarts | as a sender | as a receiver |
|---|---|---|
| with its latest state | goes on with the next number, once the other party has answered; without a cell, only if that has kept its own | goes on with the next message |
| without state | numbers from 1, under a new mark | goes on after the last receipt that the sender or the mailbox knows of, and is told so (`AlreadyDelivered`) |
| with an old copy | gets `StaleState`, and sends nothing: they may be repeats. It must join again without that state | as without state |

Only the other party knows of messages that went directly. So **what a party sends after resuming stays with it until the other party has read to the end of its earlier streams**, and has said so in a note or in its record.
It need not wait for a party that has never written a record. If it hangs up while the other is away, those messages are dropped, unacknowledged.

**Without a cell, if the other party has lost its state meanwhile, nobody knows what was delivered.** So the messages that were carried over wait too, until the other party has answered and has left the earlier streams. Those that it has had from there are not sent again. If it no longer has the state that the checkpoint knew of,
the sender gets `StaleState` and sends nothing, even if its own state is in fact the latest. If the sender hangs up while the other is away, those that were carried over are stored.

A state that holds messages and has never taken over also gets `StaleState`, if there is a stream of its party that it had not heard of. That stream's messages may be later than its own.

### One message at a time

A receiver without its latest state gets a message again if the receipt is known to neither the sender nor the mailbox. It has the same mark and number, so the app can tell. Two rules keep that to one message, even while the earlier incarnation still runs:

- The next message is handed over only when the sender has echoed the last receipt, or the record has it. If the last one may be in the mailbox, or its sender has been replaced, only the record will do.
- An incarnation takes nothing from notes until the sender has taken it for the live one, unless its app has said that it is the first. From then on the sender echoes nothing to the earlier one.

**That is one message for each round trip,** and one write for each message that was stored. A state file does not lift the limit, since it may be lost or go back. If the store goes down while such messages wait, so do those after them.
While a receiver works through stored messages, its sender stores no more, so that it catches up. A full cell still takes the record.

No message waits for the record in a mailbox of one file. So once a party has lost its state, it takes what it finds there on joining only if the sender answers, or has recorded its goodbye. Otherwise it gets `MayBeRepeat`, and
those messages, which the mailbox never acknowledged, stay where they are. Several can still come again from there.

### Receipts are recorded

A state file holds messages that have had no receipt, and may go back to such a time. The receiver may have lost its state too. So a sender with a state file tells its app of an acknowledgement
only when its record has the receipt, and echoes a receipt only when it is saved.

If the next message was written before a receipt came, a copy of the state may hold both. So with a cell that receipt is echoed only when the record has it.
**Such a burst takes a write for each message, and waits while the cell is down,** as do the messages behind it. Otherwise all of it could come again. A hang-up still gets through.

Use a new name for each call. If the mailbox holds a record that the call's secret does not open, the party gets `NameInUse`, and only receipts acknowledge its messages.

## What relays and stores can do

They can delay, drop or repeat a fragment, and see its size and number, and whether a record has a goodbye. They can't read, alter, renumber or reflect either:
notes are sealed like media, and fragments and records with AES-GCM-SIV under a key for each direction, with the
mailbox's number or version as the nonce. The store's word that it has stored a
fragment, and that a record is the latest, is taken on trust.

## Limits and errors

| | the sender | the receiver |
|---|---|---|
| a message over 16 KiB | an error at once | |
| 128 KiB or 1,024 fragments unacknowledged, or 5 MiB undelivered | waits, or gets `Full` | |
| more than about 28 kB or 140 notes a second | is paced, and small messages share notes. A thin uplink slows it further, to leave room for audio | |
| a full mailbox or disk | `Rejected`, once for each message; it stays unacknowledged, and both ways are tried on. A call that begins in a full cell has no messages until there is space | still collects |
| retention has run out | | `Expired`, and nothing later is delivered unless the incarnation that sent it is still there |
| a stored fragment fails authentication | | asks for another copy, and after three reports `Damaged`; it goes on asking |
| unacknowledged messages of over 15 earlier incarnations | `StaleState` | |
| over 500 incarnations that store fragments | `Rejected` | |
| more than 1,024 restarts in one call | | hears the later incarnations only through the mailbox |
| the fleet has no mailbox, or one copy of it | is acknowledged only by receipts | |

## Pages

Messages go directly, and through the mailbox if no receipt comes in 400 ms. Relays keep no messages for a page, so when a socket breaks the page
opens one to another edge, and sends again what has not arrived. Offers and answers only go directly, and never wait for the mailbox or the app.

**A browser's storage is not trusted.** It may come back old, or be copied to another tab. So each load of a page is an *incarnation* with a new
name, and a message is known by that name and a number. The storage keeps the unacknowledged messages, and the last one handled of each of the other's
incarnations. A message is handled, and gets its receipt, when a listener has returned. If all throw, it waits for another, with an `error`. One that threw only because its first `send` found no room is called again when there is room. The other page talks only to the latest incarnation, and an earlier one ends as `superseded`.
After a reload the other page makes a new offer. Each load writes under a key of its own, so a tab that wakes overwrites nothing of a later one's.

**A message is a string,** and comes out with the same UTF-16 code units, even lone surrogates. `send` throws for anything else.

**In the mailbox each party has one log,** of records numbered from 1. A record is put when the one before is stored, and the store refuses it if another incarnation has
taken its number. It holds messages, how far each party has come in the other's log, its writer's last receipt, and whether it has hung up, and why.
A record without messages is a *summary*. The store keeps only the last one, in the party's ledger, so it uses no quota and outlasts the retention. It takes its number as any record does, so a replaced tab can't overwrite it.
Each record names the last before it that held messages, and a reader passes over those between.

- A new incarnation reads its party's last record first, or its last summary if that has expired. It sends and is handed no message until it has stored a summary of its own. A hang-up gets through in any case.
- A receipt acknowledges a message only after a check has found no record of another incarnation, and a summary has the receipt. While the store is down, single messages are delivered but not acknowledged. In a burst, each waits until a summary has the receipt for the last.
- A page whose storage holds unacknowledged messages, and that finds that another tab has run since, or that a later load has had a message of its own acknowledged, drops them and ends as `superseded`. Its next load counts from 1.
- Notes name the latest incarnation of which their page has handled a message. So a replaced tab, or storage whose messages a later tab has overtaken, ends as `superseded` without a cell too.
- If a page holds messages that a reload carried over, and finds that the other has lost its storage, nobody knows which were delivered. So it drops them and ends as `superseded`. With a cell they are sent, since its summary knows of all but one.
- A record names the last message handled of only three incarnations. So a message that reloads carried over names those loads, and counts as handled once any of theirs is.
- Messages are handed over one at a time.
- A page that was paused, or had no socket, for over 2 s sends no new message directly until a new check has been answered. It is handed none until then, or until the other page has echoed the pause. With a cell that echo counts only if no message for it may be waiting there, and the other page has not been loaded again.
- A stored message is acknowledged when a later read of the other's whole log finds no hang-up, and a summary says so. Its page keeps it until then. Direct messages then name that record, and wait for it.
- A page that ends stores its hang-up, and then collects the other's log, and stores a summary with the last message that it was handed. Only then is it settled. A later load of it stores no new message, and gives no receipt.
- A hang-up stops the other page's media at once, but that page ends only after the messages before it. It waits for them until their sender has been silent for 20 s, and stores its own hang-up afterwards. An ending page gives up after 25 s in which no message has come further.
- `lost` is no hang-up. Such a page collects what is stored and ends unsettled, and the call may go on in another tab. What its app sends meanwhile is kept, but the page does not stay for it, nor for the messages of another page that is there. One whose scripts have stood still first listens for 5 s. A goodbye takes the place of `lost`.
- A denied page may still read its mail, and store summaries, from which the other page takes no message. Relays carry nothing else for it.
- A mailbox of one copy acknowledges nothing, so pages store no message there. A page that knows this tells the other.
  It keeps only a summary with each page's last receipt, its denial if it is denied, and why its call has ended. An acknowledgement waits for that, and what a reload carried over waits until it is read. If the file does not answer in 2 s, nothing waits until it is back.
- If the mailbox may have lost mail, a page gets an `error` and reads what is left. It tells the other, which has the error before any later message. Only receipts then acknowledge, and the page ends unsettled.
  Summaries, checks and order go on as before. Such a store may have gone back and may use numbers again, so it is given no more messages, and its summaries move no reader along the log.
  A direct message stops waiting for a record only when an answer has shown that the log has no more.

**On a thin line, repeats only queue up,** since sockets are TCP. So at most 16 fragments are in flight, and their timer starts again whenever one arrives. A fetch that is overdue is followed by *probes*, which ask for no records.
Records are asked for again only when a probe's answer has overtaken them.

**A receiver holds the other page to a sender's limits.** It drops a malformed message, with an `error`. It keeps 64 cursors, and about twice what a sender may have unacknowledged; the rest waits in the mailbox.

**An expired token** takes two edges' word, since one may have a wrong clock. A page whose socket was opened in time may be admitted for ten minutes more, and so may one that an edge knows from an admitted call in the last two minutes.
The first status on such a socket has a proof of joining. The page adds it to the URL of each later socket, as `?joined=…`, and any edge honours it for ten minutes after `exp`. While its call is admitted, each status also has a dated voucher, which the page adds as `admitted=…`. Any edge honours that for five minutes, so the call survives a restart of all relays. A reload forgets both.
Any other is refused as `expired`, which is no goodbye. A load that no edge has let in only reads the mailbox, and collects by the library's rule. It does not get the socket of a page that came in time.
A page whose call was admitted gets an `error` instead, unless an earlier load has ended as `lost` since.

**Encryption.** Everything that one page sends to the other is encrypted with AES-256-GCM, under a key for each direction that is derived from the call's
secret (HKDF-SHA-256). So no relay can swap a DTLS fingerprint. WebCrypto has no GCM-SIV, so nonces are random.

**The socket** is on the relay's shared TCP port. The page's first message is its token, and the rest are
JSON. A forged token is closed with code 4001. A call leg has one socket at a relay, only
at the relays that may be its edge, and is read at up to 768 kbit/s. A relay that is cut off from the others says so, and the page then prefers any other. A new socket has to earn its burst. Its notes cross the overlay as best effort, at up to 384 kbit/s with all their copies.
