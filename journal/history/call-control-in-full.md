# Call control and its clients, with every rare case

These rules held when 0.3.0 was written. They were moved here to keep [the manual](../../docs/use/control.md) short, and the manual decides where the two differ.

## Call control

A message that Meshline **acknowledges** is delivered exactly once and in order.

```text
A → {"send": "ring"}
B ← {"event": "control", "seq": 1, "body": "ring"}
A ← {"event": "acked", "seq": 1}        it is with B's app, or on a quorum of disks
A ← {"event": "delivered", "seq": 1}    it is with B's app
```

A message goes directly, and also to [the mailbox](../../docs/operate/mailbox.md) if its receipt is two round trips late or the other party is away or has not joined.
It is sealed with AES-GCM-SIV, so relays and stores can only delay, drop or repeat it, and see its size. A store's word that it has a message is trusted.

| the mailbox is | what acknowledges |
|---|---|
| a cell | a receipt, or the cell |
| one file | a receipt |
| a cell that may have lost mail | a receipt. Both parties get `Forgotten`, and end unsettled |
| absent, or another call's (`NameInUse`) | nothing: `send` gives `NoMailbox`. Give each call a new name |

**While the mailbox is down, nothing is acknowledged.** Media and hang-ups go on. So do messages, unless a party joins, pauses, is cut off with messages unread
or together with the other, or sends a burst with a state file. A message whose receipt was late keeps its place in the window until then. A party that has never joined can say so (`--first-join`), and need not wait. If that run crashes before it reaches the mailbox, one message can come again without a mark.

### The window

The *window* is how many messages a receiver takes before the sender or the mailbox has their receipts.
**So many come in each round trip, and so many can come again** if it loses its state. The default is 1, and the most is 1,024. For signalling, use 256.

| | ask with | a possible repeat has |
|---|---|---|
| `connect` | `--window N` | `"may_be_repeat": true` |
| Rust | `Config::window` | `Call::may_be_repeat()` |
| C | `meshline_join_with_window` | `meshline_may_be_repeat()` |
| [pages](../../docs/use/pages.md) | the option `window` | `mayBeRepeat` |

The first messages after a restart are marked. So is a message that may be stored while the mailbox is down, all old ones after `Forgotten` or a restart of a mailbox that is one file, and all mail of `84367a9`. A repeat keeps its `stream` and `seq`, so drop one that you have had.
A burst that fits is acknowledged in one round trip, and at most two more to the cell. `tests/outside/bursts.py` times it.

### The record

Each party keeps a sealed *record* in the mailbox, and replaces it by compare-and-swap. It names the live *incarnation* (one run of the party),
how far receipts have come each way, and the goodbye. `acked` waits for two things:

- **The check.** Either party may have been replaced without knowing. So the sender reads both records after each message or burst, and again if a receipt takes over 0.5 s.
- **A write, with a state file.** That may go back to an old copy, so the record must have the receipt.

A call of 12 separate messages costs the cell 4 writes and 16 reads, or 16 of each with state files. Callers back off to one try in 2 to 3 s while it does not answer.

### Restarts

A new incarnation takes over by writing the record, and the earlier one ends as `superseded`.
An app gets a message only within 0.5 s of word from the mailbox or the sender that its run is the latest. A message that may be a repeat waits that long.
While neither answers, messages wait. Once a relay has seen another run, stored messages wait until the mailbox has answered again.

| it restarts | as a sender | as a receiver |
|---|---|---|
| with its latest state | sends again what was unacknowledged. New messages wait for word from the other party, if that has joined | goes on with the next message |
| without state | numbers from 1, in a new `stream` | goes on after the last receipt that anyone knows (`AlreadyDelivered`) |
| with an old copy | gets `StaleState`, and must join without it | as without state |

A new state file may hold messages that no relay has heard of. If the party has run before, the device's uptime shows which came first, so they are sent. That needs Linux or Android, and an earlier run
in the same boot, or one that its relay remembers. Otherwise the file may be an old copy, and gets `StaleState`.

One that is held up before its first record does not replace one that may be later, unless a relay shows that it is not. It ends as `superseded` or `lost`, with nothing acknowledged, and may join again.
Two that both wait for the mailbox are ordered by a relay that both have reached. Only if there is none do their wall clocks decide.

### Hanging up

A party ends `settled` if it has dealt with every message that was, or ever will be, acknowledged for it. For that it records its goodbye, and then
fetches what is left. A sender stores a message, and then checks for a goodbye. After `linger` (60 s) without progress, a party ends unsettled.
A later run sends nothing, and collects the rest. If nobody had heard the hang-up, and the party has since joined elsewhere, that run ends as `superseded` and forgets it.
If no relay can say which came first, it ends as `lost` and forgets it too. A hang-up that the app repeats in the later run counts if the other run has gone.

A goodbye names its party's last message, and says whether it answers the other's. The event `peer_hung_up` comes only after that message.
If it was given up, or any has expired or may be lost, the call ends as `peer_hung_up` without the event. A party that has resumed gives up its new messages
if it hangs up while the other is away, and counts them as `unacknowledged`.

| the call ends by | what happens |
|---|---|
| the other party's hang-up | Media stops. Its last messages get half of `linger` |
| a refusal or a denial | Both parties are told, and settle. Trying again takes a new call. A party that rejoins without state first asks again for a minute, unless the other was refused too |
| `lost` | There is no goodbye, since the call may go on elsewhere. It ends unsettled |
| an expired token | A new token still works. A party that had joined may ring for ten minutes more, and collect for a day. Without its latest state it first waits 63 s, unless the call is over |

### Void tokens

A token that is denied, or whose issuer was removed, may finish its own record and no other. So if the party has joined with another token since, the mail and the call stay with that one.

| the token | if it wrote the record last | if another did |
|---|---|---|
| its user is denied | it is refused as `denied`, collects, and ends the call | it is refused as `denied`, and ends at once with no mail |
| its issuer was removed, and its call is no longer admitted | it counts as expired. With its state it collects, after up to 15 s. Without, it needs a new token | it ends as `superseded` |

A later token of the same user and issuer counts as the same. A record that was last written through a relay of `6a4c57e6` or before names no token: a denied user may finish it, and a removed issuer's token may not. That party ends as `refused`, and needs a new token.
A denied user still knows the call's secret, so to keep its mail from a changed client, mint a new call.

### Limits and errors

| | the sender | the receiver |
|---|---|---|
| over 16 KiB | `TooLarge` | |
| 128 KiB or 1,024 fragments unacknowledged, or 5 MiB undelivered | waits, or gets `Full` | |
| over about 28 kB a second | is paced | |
| a full mailbox | `Rejected`, and tries again | still collects |
| retention has run out | | `Expired`. The rest of that run's messages need their sender, and a later run's come. It ends unsettled unless all did |
| all three copies are damaged | | `Damaged`, and asks again |
| unacknowledged messages of over 15 runs | `StaleState` | |
| over 500 runs that store messages | `Rejected` | |
| over 1,024 restarts | | hears them only by mail |
| mail or state of `84367a9` | `StaleState` | gets that mail, and ends unsettled |

See also [the limits](../../docs/limits.md#3-acknowledged-messages-arrive-exactly-once-and-in-order), [the known issues](../../docs/known-issues.md#messages-wait), and [the reasons](../decisions/call-control/a-window-of-messages.md).

## Web pages

### Call control

Pages follow [the library's rules](../../docs/use/control.md), and have [its window](../../docs/use/control.md#the-window). These things differ:

- A message is a string. It gets its receipt when a listener has returned, and goes to the mailbox if that takes 400 ms, or at once if the other page has not joined.
- Each load of the sender has a new `stream`, in which `seq` goes on from its storage.
- Offers and answers go only directly, and never wait for the mailbox or the app. So a missed call leaves only the app's own messages.
- A page that joins again over an hour after both have hung up may get an `error`, since [a crowded cell](../../docs/operate/mailbox.md#retention) has forgotten its call.
- A page that stood still for 2 s first checks that it was not replaced.
- After a reload or in a new tab, a message with `mayBeRepeat` waits for half a second, so that a replaced tab's copy can only come first. Any other that is older than that waits for such a check. While the mailbox is down it comes on the other page's word, with `mayBeRepeat` if it may be stored. It waits if that page has gone, or if that page or a relay has seen another tab.
- A listener that has begun to answer may fill a second window, and up to nine while the other page's listener waits for room.
- A stored message that has expired counts as lost mail. Both pages get an `error`, and the later ones are delivered.
- One file, or a cell that may have lost mail, stores no messages. They then wait until both pages are there.
- After such a loss, a page that is reloaded with unacknowledged messages drops them if the other page has a new storage. It ends as `lost`, and may join again.
- Storage may come back old, or be copied. So a page that finds a later tab ends as `superseded`, and drops its unacknowledged messages and a hang-up that nobody has heard. The later tab goes on, until the page joins again. It then counts on from its last acknowledged message.
- A page that is hung up on waits 20 s for the last messages. One that is ending gives up after 25 s without progress.
- A page that joined in time may ring for ten minutes beyond its token's expiry. So may its reload, if that joins within 10 s, or within a minute of a crash.
- A page whose token's issuer was removed needs its storage to [collect](../../docs/use/control.md#void-tokens). Its token counts as expired, and it can store no message.
- A refusal is not final if neither page has been able to read the mailbox. Both may join again.
- With one file, messages that their sender carried through a crash, or a reload in mid-call, may have `mayBeRepeat`.

### Staying connected

| what happens | Chromium | Firefox |
|---|---|---|
| the edge fails | Its standby takes over | An ICE restart, when the socket closes, when the edge says that it is cut off, or after 270 ms without audio |
| the network changes | Its edge tries its other interfaces. An ICE restart, on `online`, or when no audio comes and the edge does not hear the page. A new interface takes Chromium 2 s | As for a failed edge |
| the other page is reloaded | A new DTLS handshake, or with a data channel or simulcast a new connection | A new connection, from `newConnection` |
| ICE fails | An ICE restart | That, and a new connection |
| DTLS fails, or takes 6 s | A new connection | The same |

An ICE restart never waits for the other party. An offer that is open is withdrawn, and made again when its answer comes.
To hold a call, set the transceiver's `direction`. To mute, use `enabled` or `replaceTrack(null)`.

[`trials.mjs`](../../clients/js/test/trials.mjs) measured these gaps in audio, in ms, with Chromium 156 and Firefox 153 on a busy machine, in 5 to 24 trials each:

| from London | Chromium, to New York | Firefox, the same | Firefox, to Sydney |
|---|---|---|---|
| the edge is killed | 129–154 | 127–151 | 57–80 |
| it is paused or cut off | 129–156 | 324–407 | 325–417 |
| it drains | 27–67 | | 30–44 |
| its site freezes | 485–536 | 422–481 | 387–446 |
| each relay restarts in turn | up to 183 | up to 149 | |
| the network changes, without `online` | 276–841 | 337–406 | |
| a page is reloaded | 448–613 | 1,108–1,257 | |

### A lossy last mile

When the other party has reported 3% loss for about 15 s, the package sends each frame of audio twice (RED, RFC 2198). It stops when the loss has been under 1% for as long, or if the loss has grown much worse.
That [hides most of the loss](../decisions/clients/redundant-audio-under-loss.md), for twice the audio's rate and about 20 ms more delay. The edge books the higher rate, so that new calls leave room for it.

Both ends need libwebrtc, so Firefox goes without. Only the sender needs the package. A page with an earlier one is sent no RED, since it could not check the age of that. It leaves the audio alone if the app has chosen its codec, stereo or a rate, as with `maxBitrate`.

### Late packets

The network can hold a packet up after the last edge. So the page checks its age again, in a worker before the decoder, by the sender's clock in 11 bytes of Opus padding.
Video is dropped along with late audio. A redundant copy that is late is taken out of its packet. Edges see only the packet, which is usually 20 ms younger. Only the edges' check applies to video without audio, to other audio codecs, and beside the app's own encoded transform.

### Limits

- For messages, both parties must use the package, with tokens that have the claim `pages`. Other WebRTC parties are [called over the app's signalling](../../docs/use/joining.md). A page can't call the library.
- Unacknowledged messages go with the tab, unless you pass `localStorage`.
- A call ends if all seven edges of its credential are gone for good. If both homes are removed, pages meet only through the mailbox.
- Failures are noticed from the other party's audio, so Opus's DTX adds 380 ms. Without audio, a page asks its edge twelve times a second.
- Each time the other party's audio stops, as for a hold, a page restarts ICE once. Firefox then changes its edge.
- A call with mail of `84367a9` gets that first, goes on without its mailbox, and ends unsettled.
- Send no simulcast from Chromium to Firefox. As on a plain connection, Chromium then fails at Firefox's next offer. To a Chromium that sends simulcast, add video by `addTransceiver`.
- Firefox does not return to its home site by itself.
- A hidden page's slow timers delay its messages and remedies, but not a standby's takeover. A frozen page is not heard.
- Safari and real phones were not tried.

## Joining a call

#### Receipts

Give `--receipts`, and answer each `control` once your app has dealt with it, as [`inbox.py`](../../examples/python/inbox.py) does:

    ← {"event": "control", "body": "ring", "seq": 1, "stream": 970706495}
    → {"send": "ringing", "done": 1}

Only then is it `delivered`, and the next one printed. Keep the input open until `ended`. Receipts overtake up to 16 MB of waiting input.

Without `--receipts` a message counts once its line is taken, so read one only when you can act on it:

| standard output | the line is taken when | after a crash it can come again if |
|---|---|---|
| a pipe | it has been read | |
| a Unix socket, or TCP within this host | the same, and the reader is still there | the reader closes just then, or the socket has another writer |
| a file | it is synced | the sync fails |
| a terminal | it is written | |
| any other socket | never, so `connect` exits with 2 | |

Either way `connect` waits for its app, even to end. Media goes on meanwhile.

#### Resuming after a crash

With `--state FILE`, the same command carries on where the last run was killed, and SIGTERM ends only the process.
Send again whatever came after `resumed.sent`. A party can also [rejoin without state](../../docs/use/control.md#restarts).

- Without `--receipts`, a second process prints each message, and notes in `FILE.printed` whether it was read. So a kill of `connect` repeats none. A kill of both can repeat one.
- Finish with the last run's output first. A line that is still unread a second later is printed again.
- A line without its newline does not count, and comes again. A run with the same output first ends it with ` (cut short)`.
- While `FILE` can't be written, no message moves, and an `error` says so.
- `FILE` holds undelivered messages in the clear, for its owner only. Delete both files after the call.

### Video rates

A token names the most video that its party may send (`mint --video-kbps 2500`; `--video` means 1,500). Audio comes on top.
A party reserves that much, unless it begins lower (`connect --video-kbps`), and can change its rate at any time.

- An increase may be refused. The call goes on as it was, and can ask again.
- If both parties ask *jointly*, within 6 s, both get their increase or neither does.
- **Set the encoder by the rate event.** It is below the reservation while the `overlay` or a last mile (`access`) has less,
  or, with the reason `none`, if audio is over 40 kbit/s or packets are small.
- Packets beyond the rate go as best effort, or are dropped [in whole frames](paths-and-hops-in-full.md#what-the-app-is-told).

#### Slow last miles

A last mile counts as its whole RTT. A call whose packets would count as over 380 ms old is refused as `slow`, with that figure: `age_ms`, a page's `ageMs`, or the text `slow: 620 ms` in C, ICE and TURN.

`mint --deadline-ms 800` admits a geostationary link, and 1500, the most, one at each end. Every limit on age grows by the difference, but the overlay itself still has 400 ms. Admission goes by the shorter of the two tokens' deadlines.

### How a caller picks its edges

| when | the caller |
|---|---|
| joining | dials the credential's first two, as edge and standby, and [measures whether another site is nearer](../../docs/use/networks.md#which-site) |
| the edge falls silent | attaches to the standby once that [confirms it](paths-and-hops-in-full.md#whose-fault-is-it), and sends again what was not acknowledged |
| the standby is silent too | moves to the next site if that answers, and otherwise takes the fault for its own |
| the edge is lossy or draining | moves to a sibling, or to a near site |
| relays are added, moved or stopped | is told by its edge |
| no edge at home answers a new call, or none at all an admitted one | pings the credential's `spares`, up to 16 more at home, and dials those that answer |
| it is away from home | goes back once a home relay has been healthy for 5 to 8 s |

## Rooms of up to four

### When it does not fit

If one of a newcomer's calls is refused for `capacity`, `unreachable` or `slow`, the newcomer hangs up all of them. The members get `left`, and their own calls are not touched.
They may have heard the newcomer for a moment. A refusal for any other reason, such as a denied user, ends only that call.
So a person who is denied gets `left` for each other one. The room stays open with no calls, until the app hangs up.

## The promises and their limits

### 3. Acknowledged messages arrive exactly once and in order

A *run* is one process or tab of a party. [Call control](../../docs/use/control.md) explains the other terms.

| limit | what to expect |
|---|---|
| Repeats | A message's identity is its `stream` and `seq`. Up to a window of messages can come again after a crash or beside a second run, so drop one that you have had. |
| Wait or mark | While the mailbox is down, a stored message comes with `may_be_repeat` if its sender is heard, and otherwise waits. The mark means "may be": never drop a message for it. |
| Two runs with no witness | The mailbox decides which run has the call. `superseded`, `lost` and `refused` end one run and take back nothing that was acknowledged. Read events until `ended`, and join again if the call should go on here. A state that [nothing can date](../../docs/use/control.md#restarts) is taken for old. |
| Every copy is gone | Mail that was only on lost disks is lost, and [a few restores](../../docs/operate/mailbox.md#what-no-cell-can-promise) can hide that. After `Forgotten`, or a restore of the one-file mailbox, neither order nor `settled` nor a hang-up holds across the loss. |
| Nobody to deliver to | `acked` means that a message is kept for a day, and `delivered` that the app has it. A valid token collects it. |
| Old programs | Mail that the first release (`84367a9`) stored is collected as far as it can be read, and the call ends unsettled. A party whose record relays of `6a4c57e6` wrote last, and whose issuer is then removed, ends as `refused`, and needs a new token to collect. A proxy that never ran this version keeps its certificate when it is removed. |
