# The changelog in full, from 0.2.0 until shortly before 0.3.0

[The changelog](../../CHANGELOG.md) has the upgrade steps and the main gains. This is its longer form, with each fix. "Unreleased" became 0.3.0, and `6a4c57e6` is 0.2.1.

## Changelog

### Unreleased

#### How to upgrade

**Upgrade through 0.2.0.** Relays, stores and commands of `61ee3f41` can't run beside this version. All that they stored still opens.
Upgrade the stores, then the relays one at a time, and then the apps. Load the new `deploy/alerts.yml`, and check these:

| if you | then |
|---|---|
| drop a message because it has `may_be_repeat` | drop only a `stream` and `seq` that you have had. The library now also marks stored messages while the mailbox is down, and after a restart of a one-file mailbox |
| have `steering`, `repair`, `always_store` or `protection = "dual-audio"` in a `[policy]` | take it out. They were only for comparisons, and are refused |
| hand a call over to another user, and deny the first | upgrade all relays before you rely on that. Her credential is barred once the party has written its record through them |
| run relays near their limit of CPU time | **check `meshline_lane_busy_ratio` on one upgraded relay at its peak, and add capacity first.** It now counts the kernel's receiving, without which the reserve for a failure was not there. Relays admit a tenth fewer calls in the benchmark. One with a lane on every core admits fewer still: by an estimated fifth with audio, and a third with video or AF_XDP |
| want `fleet_only` or `video_kbps` for TURN | upgrade every relay first. An older one answers such a name with 401. A call keeps its place through an ICE restart only between upgraded relays |
| look for TURN's error 508 | time out on `connectionState` instead. Only the ChannelBind of a client without ICE still gets 508 for capacity |
| size links for TURN video of 1.5 Mbit/s | mint with `"video_kbps": 1500`, or allow for up to 5 Mbit/s |
| add up records' stretches without `trace` | skip those with `is_provisional`, which an older `trace` counts twice. `idle` is a new ending |
| look for `starting` in `status` | a site's new leader now shows as `electing` |
| have a scenario with an `outage` | expect `promises.recovery` to be `held` or `broken`, and no longer `not exercised` |
| have a mailbox cell | run `meshline publish` once after the upgrade, and once after each new cell has served, unless `enrol` runs. Give each proxy a certificate of its own, since removing a proxy now revokes it |
| size cells by the earlier 400 calls a second | [size them again](../../docs/operate/sizing.md). That figure was for calls that do not ring |
| want floating addresses | upgrade every relay and minter first, and `clients/js` if pages use `joinServer`. Then [give relays two rights](../../docs/operate/floating-addresses.md#set-them-up) |
| let only a link's gateways through a firewall between sites | let every relay through. Between sites of up to 16 relays, all may now be [gateways](../../docs/design/routing.md#links-and-gateways) |
| pay for bytes between sites, and have links of over 144 ms there and back | allow for about 7% more, or set [`video_copies = "never"`](../../docs/design/routing.md#video-on-a-long-link) once all relays are upgraded |
| store the names of the minting service's calls | allow for 36 characters |
| use `scripts/compare-policies` | use `meshline sim compare` |

**Going back** one release is supported. Take floating addresses and `video_copies` out first. If a cell was crowded enough to pack its mail, keep one upgraded proxy for two days. To go further, stop all relays, and run `meshline relay --config FILE --compact` for any that was killed.

#### For apps

- **With [floating addresses](../../docs/operate/floating-addresses.md), an unchanged client on UDP outlives its relay,** by TURN or by ICE.
- **[One credential and one `join`](../../docs/use/joining.md)** serve pages, phones, servers and TURN users, with the app's signalling or Meshline's messages. With `descriptionFor`, a backend serves an unchanged TURN app. The package needs no DOM, worker or web storage.
- **[Rooms of up to four](../../docs/use/rooms.md),** with `/v1/rooms` and `joinRoom`. A room that does not fit refuses only its newcomer.
- The package [sends audio twice](../../docs/use/pages.md) under steady loss, if the other page has this version or none.
- A full neighbour takes a dark site's library callers unheard. A one-way cut to the next site no longer silences WebRTC calls within a site.
- Video between sites that only a long link joins outlives a cut of one direction of that link.
- A call that begins just as a relay dies no longer has late first frames. A party by ICE no longer waits seconds at a standby that can't hear it.
- Firefox and Chromium can still add tracks after a failover under an open offer of simulcast.
- A party that starts with a new state file, and is killed before any relay answers, no longer gets `StaleState` on Linux or Android.
- Credentials carry `iceServers`, with TLS on the web port. `join` turns to them if it reaches no edge, and gives an `unreachable` error after 4 s.
- A WebRTC party that was placed at the wrong site [moves to its nearest](takeovers-in-full.md#a-webrtc-party-between-sites), unheard. A dark site's WebRTC calls come back about three times sooner, and a full site's do not hear a drain.
- **A TURN call reserves once,** where one of Chromium reserved for 16. ICE's checks reserve nothing, and a call that goes direct takes nothing. A refused call's `connectionState` never becomes `connected`.
- **A TURN call keeps its place through an ICE restart,** at any server, even on a full link.
- **With [`fleet_only`](../../docs/use/turn.md#from-coturn) an unchanged app goes direct when it can, and rides the overlay when it must.**
- TURN video follows what is sent, so 720p loses nothing. With `video_kbps` a call is admitted with its video, or refused. An SFU's key frames come whole, over UDP and TCP.
- Firefox's audio is heard on a full link, and a stock client's audio over 40 kbit/s is booked. TURN video that starts at its full rate loses nothing. Packets that waited as a TURN client changed its pair no longer come late.
- A TURN call for which its own sites have no room is refused, and does not go to its users' second site.
- A message for a party that has not joined is acknowledged about 400 ms sooner. A page that joins again over an hour after both have hung up may get an `error` from a crowded cell.
- The calling example has a chat and rooms, and says when the other party is gone, busy or unknown.
- A relay with `ipv6` gives IPv6 allocations, and the minting service names it. A party of ICE can reach its edge through the fleet's own TURN. `name:expiry` is read as coturn reads it.
- A denied user can no longer take the mail of a party that was handed to another, or end its call. Her run ends at once as `refused`.
- A party that was away when its issuer was removed collects its mail, with this version's library or package and its state, once it has written its record through upgraded relays. Without its state it is refused as `expired`. A token of a listed issuer collects.
- A party that joins again while it is offline keeps its call. So does a new tab, unless it has sent a message or hung up meanwhile.
- No message comes again without its mark while the mailbox is down, or after the whole disk of a one-file mailbox is restored.
- A sidecar's party becomes `refused` when the other party is denied. A page that is reloaded after a denial under 0.2.0 gets `refused`. A party whose cell was taken out is told at once.
- RTP clocks of 1, 96 and 192 kHz are dated as others are, so their packets are neither late nor lost. Nor are those of a held DTMF key on a long path.
- A packet that a WebRTC sender repeats as both edges change is dropped between sites too. Two bare ICE calls are not crossed when a NAT gives a port away just after a stream has begun.
- Two library callers of one site keep their call through that site's outage, with a gap under 200 ms if the next site is near.

#### For operators

- At floating addresses an upgrade is a move, so SIGTERM does not wait for clients on UDP.
- **Between sites of 5 to 16 relays, a wide link carries a packet through two relays, and not four.** Give links their true `mbps`. The minting service also keeps new calls off full relays, which `/readyz` names in its header `meshline-hot`.
- In a site of five or more, [each relay probes two neighbours for all](paths-and-hops-in-full.md#probing). New calls wait about 1 s, and not 5, when a site's leader fails twice.
- A site whose relays are short of processor time no longer keeps itself so with probes for loss.
- `meshline relay --join` [joins a fleet and runs](../../docs/operate/deploy.md#in-a-container-or-under-an-autoscaler), for containers and autoscalers. Upgrade `enrol` first, or give `--address`.
- A page [reports what it received](../../docs/operate/records.md#a-clients-own-report), so its record covers its last mile, and can blame it.
- A site of three or more relays no longer collapses when a big WebRTC edge dies, and the library's wired callers leave it sooner. A relay keeps memory ready for that: 8 KiB for each party that it may inherit, or 32 MiB for a lane.
- A WebRTC packet costs a relay 5 to 9% less. Even so, plan for 350 mixed WebRTC callers on a core, and not 400.
- TURN is served on the lanes, and has no threads of its own. `meshline_turn_deferred_total` is a new metric.
- A cell packs idle calls' mail, and deletes that of settled pages, so it [holds a day of calls that ring](../../docs/operate/sizing.md).
- A removed proxy's certificate is revoked. Its cell's stores restart etcd in turn. A cell that is set up again from copies of its first files can no longer hide its loss.
- A page's record is complete within 2 s of its hang-up. An incomplete record has no verdict that the rest of its call could change.
- On a host that does NAT with no checksum offload, relays no longer lose the datagrams that they send in runs (GSO).
- A stock client's record judges its downlink by the challenges that it left unanswered, and a failover by the time from its edge's death. It says what was `not_measured`. A verdict that one packet would change is `unknown`, so `meshline_calls_hit_usable_total` can read lower. A call's length goes by monotonic clocks.
- The dashboard and `/v1/links` show a link that is slower than it was, and a mended link within about 20 s. The dashboard keeps a call's packet count and worst gap across moves, shows a hang-up at once, and does not show a site as down when its leader dies. Its search finds sites, relays and users.
- The `tcp` port uses the certificate of `[turn]` if it has none. A ChannelBind to a relay's port that would drop its packets gets 403. `meshline_turn_sent_unreserved_total` and `meshline_turn_calls_yielded_total` are new metrics.
- A store whose database was outvoted remembers that, does not lead, and is copied by no other.
- A cell that only overruled relays knew comes back as `retiring`. If none of its proxies is listed, the command says so.
- `publish` deletes your copies of a cell's `new` files once that cell has served. One proxy with a slow clock no longer raises `MeshlineCellInDoubt`. `meshline_mailbox_had_loss` is a new metric.
- `meshline relay --compact` joins a killed relay's directory with its patch, and fails if that is damaged or missing. The package's unit runs it at every stop.
- `plan` routes by the relays' `price_ms`, and has `--price-ms`.

#### For those who test it

- `meshline sim compare` runs two programs or policies on the same seeds, and says which differences are beyond noise. `sim run --nudge N` keeps a scenario's calls and faults, and changes their luck.
- Scenarios can have callers by TURN, with `client = "turn"` and `transport = "tcp"`. `sim sweep` has `--turn`, `--local` and `--misplaced`, and `sim faults` has `--sets`. `bench peak` rows take `-turn` and `-turn-tcp`, and the world `eights` has calls between two sites of eight.
- `bench big` kills a real relay of 40,000 calls, on one machine of 32 cores. `bench relay` has mixed calls, whole frames, RTCP and thin trunks, so its figures and rows differ from earlier ones. `--against PROGRAM` times two builds within a few percent.
- Scenarios have `floating_addresses`, and `bench peak` rows take `-floating`. `bench big` has `--stall` and `herd`. `bench store` plays calls that ring.
- `bench big`, and a lab on separate machines, say where the time of a recovery goes. `bench peak` rows of `eights` take `-placed`.
- Loss and jitter are drawn from the link and the time, so a seed gives another run than before.

### `6a4c57e6`

#### How to upgrade

Upgrade the stores, then the relays one at a time, and then the apps, and load the new `deploy/alerts.yml`. Everything that 0.2.0 stored still opens. Check these:

| if you | then |
|---|---|
| wait for the event `peer_hung_up` | wait for `ended`. The event is left out if the other party's messages were given up, have expired or may be lost |
| run a cell that stores over 8 messages a second for pages or earlier clients | **add cells first,** or set `retention_s` below 600. Mail is now kept for the day in which it may be collected, so [a cell holds 19 times as much](../../docs/operate/sizing.md) |
| run a cell | take dead proxies out of it, since every proxy must now vouch for it after a cold start. Have `enrol` start at boot: it renews a cell that is in doubt |
| reach the minter or the dashboard from another host, a proxy or a container | use [HTTPS](../../docs/operate/configuration.md#tls) on the same port. Plain HTTP is refused |
| scrape relays with Prometheus | add [`scheme: https` and `tls_config`](../../docs/operate/configuration.md#tls). Then replace `admin.key` and `metrics.key`, which have crossed the network in clear |
| use `status`, `trace`, `route`, `renew`, `plan --measured` or the dashboard during the upgrade | use those of 0.2.0 until all relays are upgraded. The new ones send tokens beyond loopback only by TLS |
| give `join` a `relay.key` of your own making | delete it, unless the fleet lists it |
| read records | expect the blame `unknown` wherever a party's stretch is missing. `trace --log` also lists calls that go on, with no `parties`: select by `is_complete` |
| have a relay whose clock is far out | set it right, and give sites their positions. Otherwise long paths through it are refused |
| script `route` | it exits with 1 if there is no room |
| use a page's `seq` as your own count | use `call.counts.received + 1`. `seq` is now the sender's number, with its `stream`. `ending` can have the reason `superseded` |
| end a call while its mailbox is down | join again once it is back. Unread messages now wait for the mailbox if their sender has gone |
| drop a page's messages that have `mayBeRepeat` | drop only those whose `stream` and `seq` you have had. While the mailbox is down they can have the mark without a reload |
| renew a sidecar's credential before its party has connected | try again after a 422, which also comes while no relay answers |
| send only a stream with an RTP clock of 1 kHz, such as real-time text, by ICE | send audio beside it. Alone it is now lost on a long last mile |
| give a page `newConnection` | have it add all that the app has by then. Chromium now calls it after the other page's reload, if there is a data channel or simulcast |
| use `joinServer` | expect your function to be called again with the same description if it throws or rejects. Its promise for an answer must not wait for the server's next description |
| send RTP by TURN without ICE | keep its timestamps running with the clock, also while muted. If they fall behind by the deadline it is not heard until its next request, and on TCP its allocation ends after 10 s |
| use `--serial N` | it means "at least N", and the serial becomes a time, of 16 digits. Keep serials in 64 bits. One far above 2^63 can't be followed: run `publish --serial 1 --sign-only`, and copy that to each stopped relay |
| list a removed relay or issuer again | add `publish --readmit NAME`. To drop a thief's denials, add `--after-theft`. Change a relay's key and its address in two publishes |
| script `deny --wait` or `status` | the first exits with 1 if a relay that may be running does not answer, and the second if a cell answers no caller |
| read a live call's `trace NAME` from a pipe | it is JSON, as for a call that has ended. Add `--explain` for words |
| give `plan` a column about video under another heading, or list a pair twice in `rtt.csv` | correct it. Both are refused |
| restore the one-file mailbox | restore only `mail.redb`, never `mail.redb.reached`. In a unit of your own, set `RuntimeDirectory` and `RuntimeDirectoryPreserve=yes` |
| retire a cell | wait for `memory_s` too, which is a day, before you take it out |
| parse the logs of `enrol`, the minter or a store | they now have the relay's form |

**Going back** to 0.2.0 loses no mail and no denial. It refuses a party's state file of this version, so a party can't go back during a call.

#### Mended for apps

- An expired message no longer stops its sender's later ones. `peer_hung_up` comes only after the last message, and a hang-up while offline holds for the next run.
- The hang-up of a device or tab that ends `superseded` does not end the call. A party that rejoins without state asks again if it is refused, and a refusal is not reported as a hang-up. Reasons for ending are truer.
- A refused party that joins again is not told `admitted` before the other has joined too.
- `meshline_last_error` works in an exit handler, and a damaged state file does not hold up a join.
- A page can drop repeats by `stream` and `seq`. Ended calls no longer fill its storage.
- In a page, a held call resumes. Failover neither waits for an open offer nor is hidden by a mute. Simulcast and data channels outlive the other page's reload, `joinServer` follows `online`, and `gap` comes once for each real gap.
- The calling example keeps answered calls through reloads and a restart of its backend.
- Stock clients' packets are dated by evidence, for the usual clock rates and several streams, and a resent packet does not come again. Packets over the MTU arrive by ICE.
- Data channels have the media's deadline. Stock clients' TCP does not use BBR, which made packets late, and what expires before TCP takes it is counted.
- A TURN call stays admitted through a pause or cut of its far server, goes on at a drained relay, and is not silenced by a lost Allocate.
- A relay whose drain is undone stands by again for WebRTC parties. Calls on a late backup return as soon as their link does.
- A sidecar sends a dead connection's call for 0.7 s, and not 30. Its answers to renewals are true, and a start with wrong settings fails and keeps its parties.
- Stored mail is kept for as long as its party may collect it. A party whose cell was taken out is told, once its token has expired.
- A replaced process or tab does not repeat its successor's messages unmarked. After a restart or a reload the first messages come 0.5 s later. `connect` prints `may_be_repeat` with any window. An owner of `Caller` that queues events must ask `Caller::may_take`.
- A party that rejoins without state gets its call's own reservation. Neither a full mailbox nor a cell that is down hides a hang-up, and messages go on after a cut while the cell is down.
- A page outlasts a reload after its token's expiry, an expired message and a step of its clock. Two pages that answer in listeners don't block each other. One that knows of no later tab ends `lost`, not `superseded`.
- With `joinServer`, a later tab replaces the earlier, which gets `ended`. A user who has closed her tab can rejoin an SFU, and calls outlive a pause of the sidecar. A hold outlives the other page's reload.
- Pages and sidecars sign their answers to an edge's challenges, so nobody else passes for them. TURN drops copies of RTCP and of other data.
- Calls outlive a restart of all their relays after their credentials have expired. They leave a transit site that lacks CPU time, and a relay that has grown slow. A fall in a link's MTU is less often taken for congestion.
- Relays order a party's runs, so a device's wrong clock does not let it replace or hang up a later one. Mail of `84367a9` always has `may_be_repeat`.
- A page takes neither a replaced tab's hang-up nor a refusal for `peer-hung-up`. A reload keeps a hang-up and the news that mail expired. A ringing page that crashes after its token's expiry may return within a minute.
  An expired token with a copy of the storage in another browser replaces no page. For that, the package keeps `meshline/browser` in `localStorage` if the app gives its own `storage`.
- RTP timestamps that run ahead hide no queue, and reports and data that were first in a stall are not delivered late. Copies of SRTCP and of a finished DTLS handshake are dropped. Large packets arrive by ICE on IPv6.
- A vanished pion, libdatachannel or werift client of TURN is sent its call for seconds, not ten minutes.
- A local call that rings as its site is cut off is admitted at another. A caller finds a relay that has moved, and a drained relay takes back its own party after a restart.
- Long messages don't jam an uplink of 64 kbit/s, and a suspended call's messages wait about 5 s at most, not 20.
- A Firefox page finds its edge after a reload on a new network. A reload of a refused call gets `refused` again. With a cell in doubt, pages that have both hung up end at once.
- While the mailbox is down, a party is handed its unread messages only if their sender answers. A page then gets them with `mayBeRepeat`.
- A later run of a denied user or call collects its mail, and is told of the denial.
- A new tab sends nothing after its party's recorded hang-up, and is told the reason of a refusal. One that is reloaded while the mailbox is down keeps its messages and its call, or ends as `lost` if doubt is left.
- A page that gives up messages counts on from its last acknowledged one, not from 1. With one file, two pages that open a finished call together end settled.
- `interrupted` gives `peer` in place of `network` once the party's own network has been back for 2.5 s.
- A sidecar tries a renewal before its party has connected too, and answers 422 if no relay takes it.
- A client of ICE whose RTP clock runs at 1 kHz gets no packet through late from its uplink's queue.
- `failOverTurn` survives a second failure in a call from Firefox to Chromium. Its spare sends no sender that `setParameters` has switched off, and `play` gets only tracks that receive.

#### Mended for operators

- A relay stores a patch only beside a sound directory of the same publisher. The patches of 0.2.0 still open, also those that a rotation of the publisher's key had made unreadable.
- Every command keeps denials and removals unless it names them, also with `--serial`. A new host gets no removed relay's name or vote.
- A cell does not give up a sound database when a comparison fails, or damage its history in a restore. It comes back from a cold start under load, and from a damaged list of members.
  A history that 0.2.0 damaged mends within minutes of a store's upgrade, as a loss: run `meshline renew` then.
- With etcd 3.7.5, comparing databases holds up no writes. A restarted store keeps 64 MB allocated to its log. `MeshlineCellDown` fires for a cell that answers no caller.
- `renew` does not take a cell for sound on the word of a proxy of 0.2.0, which may be from before a restore.
- A store whose revisions have jumped beyond the log's length gives way. None advises starting the cell from its disk alone unless both others are shown to be damaged.
- A relay stores its directory at once when a reload names another file for it, and takes overruled ones along. No directory from before `--after-theft` is ever merged.
- A restore of torn copies beside a store of 0.2.0 is told as a loss, if an upgraded store's copy is torn too.
- A one-file mailbox that is put back from a copy tells earlier calls that mail may be lost.
- The minter, the store and `enrol` outlive a stalled log and SIGHUP. A silent relay does not delay the minter.
- A relay exits if a thread that serves TCP hangs.
- `enrol` reads `--token-file` for each join, takes out no healthy relay when it is cut off, and carries on through a typo in `directory.toml`. A crashed ephemeral host can join again.
- `fleet` keeps a `hosts` that is saved with lone CRs, or is a link.
- A drained relay is no room for new calls, in the fleet and in `plan`. `plan` also heeds shared risks, and believes no relay that is cut off.
- `trace` and the dashboard read restarted relays' files. `trace` names relays that it can't ask, and refuses logs in bzip2 or zip.
- Beyond loopback, commands send admin tokens, and the minter its answers, only by TLS. No certificate has to be installed. Polls have a quota, and a full TCP port displaces no admitted call.
- A torn database is replaced, databases that stay different raise `MeshlineStoreOut`, and one slow disk does not hold up a cold start. If a cell must start from a torn one, earlier calls are told that mail may be lost. Stores read renewed certificates. A damaged `mail.redb` shows as down.
- Admission counts cameras that are off, audio over 40 kbit/s once it is heard, and the link from a caller's home to its fallback site, so fewer such calls are admitted. Idle lanes lend their bandwidth, and a stall of a nearly idle host refuses no call. Relays note admitted calls in `directory.toml.admissions`.
- Records count every stream and long outages, and take neither a restart for loss nor a mute for a gap. Each admission is logged, so a call whose relays all die has a record.
- `route` asks for room. `plan --measured` goes by the fleet's directory. A link between dark sites is not shown as up, a drained proxy raises no alert, and `check` misses no folder. The minter names only relays that serve TURN. A closed pipe makes no command panic.
- `deny --issuer KEY` ends every call that a removed issuer signed for, so the runbook ends a stolen relay's calls. Relays of 0.2.0 ignore it, though `--wait` counts them.
- `publish --serial` keeps a cell's renewals, and refuses a file that lacks a cell in use, also with `--sign-only`. A `leave` that reaches no voter changes no file. `enrol` says when it can ask no proxy.
- Calls leave a drained link or transit site even if only one other way remains. A drained relay does not make its siblings refuse calls that fit. Calls that begin together at a fallback site don't overbook the link from home.
- Relays that restart with a stepped clock remember their calls, and a record's length leaves such a step out. A stream that is taken for both audio and video is not recorded as lost.
- Once all three stores are upgraded, a database whose index is wrong loses no mail. If mail is deleted through etcd's port, as with a stolen proxy's certificate, receivers are told. A cold start needs one election fewer.
- A cell drops mail sooner once a party of the library has collected it and hung up. `meshline_mailbox_rejected_total` no longer counts a party at its quota.
- Both parties of a denied call are recorded as `denied`, once their edges have the denial.
- Records count the audio that a crashed party missed, blame a WebRTC party's own uplink on it, and give gaps their length with packets of up to 120 ms. The dashboard shows cells in trouble, leaves out sites without relays, and follows `admin.key`.
- Calls that have not been heard yet are taken to have the codec of an edge's last calls. A browser that goes home is not denied the link that its former edge held.

### 0.2.0

#### How to upgrade

**Upgrade through `61ee3f41`.** Bring relays, stores, commands and apps to that release before you run this version beside them.
[Its changelog](changes-until-61ee3f41.md) has the steps from older programs. Files that `84367a9` or later stored still open, but a call that has `84367a9`'s mail or state [ends unsettled](../../docs/use/control.md). Calls go on through these steps:

1. Take `steering`, a `most_busy` over 1 and a `margin_ms` over 250 out of each relay's `[policy]`.
   If the directory lacks `signed_ufrags` and your backend does not sign, add `signed_ufrags = false`. With over 65 sites, give each link that you rely on its own `mbps`.
2. Run the new `meshline publish --wait`, which names the voters.
3. Upgrade the stores one at a time. Wait until each logs `serving`.
4. Upgrade the relays [one at a time](../../docs/operate/runbook.md#changing-the-fleet). Don't restart the whole fleet meanwhile.
5. Run `meshline publish --wait` again, which records the secrets. Do so after each later rotation of a secret too.

Only then use `drain`, `leave`, `renew` or `join --ephemeral`. Apps, pages and backends may be upgraded at any time.

#### For apps

- **An SFU or any other WebRTC server can be a party,** with [`meshline sidecar`](../../docs/use/sidecar.md). Pages call it with `joinServer`. Upgrade edges before a call has several streams of audio.
- **Ask for [a window](../../docs/use/control.md#the-window), and a burst of messages takes one round trip.** Possible repeats are marked. Rust's `Config` has a new field, so end a literal with `..Config::default()`.
- **[`meshline minter`](../../docs/use/backend.md) mints and renews credentials over HTTP.** A backend that mints by itself still works, and should add `spares` as [the examples](../../examples/python/mint.py) do, so that calls outlast stopped relays.
- Audio takes less CPU time in the library, above all during a failure.
- A party that joins again takes at least 0.5 s to end `settled`.
- A call between a stock WebRTC client and the library is refused, with the new reason `incompatible`.
- A call over [slow last miles](../../docs/use/clients.md#slow-last-miles) is refused as `slow`, no longer `unreachable`. A token can ask for a longer deadline.
- WebRTC calls lose less when an edge dies or a NAT changes their port. Pages connect sooner, and leave a dead network sooner.
- TURN calls of aiortc and werift outlast five minutes.
- pion, libdatachannel and werift connect by ICE, with [one more step](../../docs/use/webrtc.md#what-the-app-does). GStreamer's calls last. Packets may have 1,500 bytes once all edges are upgraded.
- TURN hears a sender whose clock is slow, and serves Chromium on IPv6. Its threads now count in a relay's load, so a full relay refuses TURN calls sooner.
- TURN drops a packet that its receiver was already sent, even after a NACK. Use RTX.
- A stock client on TCP is sent no media during a stall.
- `meshline connect --receipts` counts a message as delivered only once the app has written `{"done": SEQ}`. **`--blind-output` is gone, and printing to another host needs `--receipts`** or a pipe.
  Without receipts no line is lost, but [the last can come again](../../docs/use/clients.md#receipts) if a socket's reader closes at once.
- **Messages need a mailbox, and one file is waited for like a cell.** While its relay is down, nothing is acknowledged: use a cell if that matters. With no `cell` in the token, or under a name that another call has used, `send` fails (`NoMailbox`). The errors `MayBeRepeat` and `PassedOver` are gone.
- A party that was paused or offline as it joined no longer replaces a later one. It ends as `superseded` or `lost`, and may join again.
- Calls leave a lossy relay sooner, video outlasts a policer, and the library's audio a dark site. `meshline sim faults` measures [that](../../docs/test/simulator.md#the-fault-table).
- When a user is denied, the other party gets `refused` at once.

#### For operators

- `device = "eth0"` makes a relay use [AF_XDP](../../docs/design/lanes.md#input-and-output), which is cheaper but bypasses the firewall.
- A relay answers from the address that was asked, and reads the PROXY protocol.
- `meshline bench relay` could overstate a relay's calls: measure again. As root it now runs over veth, and its columns have changed.
- **With over 33 sites, small sites [keep fewer trunks](../../docs/design/routing.md#links-and-gateways),** and with over 65 fewer links.
- `meshline lab host` runs a scenario [on a list of hosts](../../docs/test/machines.md), in place of `scripts/thousand` and `scripts/zoned-*`.
- A relay that has to wait for its core gathers input for up to 5 ms, and so uses less processor time.
- **An overloaded relay recovers by itself.** It [bundles audio, and then sheds video and its newest calls](../../docs/design/overload.md), so that the rest stay usable. Those callers move to another relay if they can. A lane that is behind takes up to 32 MB more. Its socket now seldom overflows, so alert on `meshline_lane_overloaded`, as the new `alerts.yml` does.
- **At most seven relays vote.** Keep `enrol` running, to replace dead voters.
- New: `meshline drain`, `meshline leave`, and `join --ephemeral` for autoscalers. Relays' numbers are used again.
- A fleet that gets `--turn` demands signed user names. For a coturn backend add `--unsigned-names`.
- `hosts` gains a first line with a serial. A new site needs `at=` unless it is a known city.
- **A core admits about a tenth fewer calls, and at worst a third,** so that [they survive a failure](takeovers-in-full.md#taking-over-an-edges-callers) at that load. Check your sites' headroom. A full relay turns away callers from other sites (`guests_turned_away`).
- `meshline_link_bytes_total` counts [bytes by link and purpose](../../docs/design/trunk.md#bytes). Library audio takes an edge less processor time, and 2.7 KB more for each caller.
- **`deny --undo --user HASH` is now `--user-hash HASH`,** since a user could name themselves after another's hash.
- A relay whose admin URL has changed is not asked until you fetch the directory.

- **A cell that may have lost mail acknowledges none until you run `meshline renew`,** on the alert `MeshlineCellInDoubt`. [A power cut of its stores and half of its proxies](../../docs/operate/mailbox.md#a-store-that-has-lost-mail) counts as that.
  `longest_outage_s` has no effect.
- **A new cell needs an empty file `new` in each `data_dir`.** `meshline fleet` makes it.
- A cell that is far beyond `quota_mib` now hands out its mail. Its files no longer shrink.
- **A cell holds a day of 400 calls a second.** Once it has had 50,000 ledgers, [relays of `61ee3f41` can't use it](../../docs/operate/mailbox.md#retention), and a party that rejoins long after both have hung up gets `Forgotten`. `bench store --rate` now counts calls.
- **Each edge logs its own `stretch ended` lines, in place of one `call ended` line.** `meshline trace --log FILE...` merges them into one record for each call, as JSON Lines. `/v1/records/CALL` now has only that relay's part.
- **Relays keep up to 1 GiB of [call records](../../docs/operate/records.md#files) on disk,** with users' hashes and refusals, for `meshline trace --user`. On a terminal, `trace` explains a call in words.
- The `meshline_calls_…` counters count legs, two for each call. Their ratios mean the same. Install the new `alerts.yml` and `grafana.json`.
- Records no longer call a clean Chromium voice call unusable, or one that died with its edge usable. `seconds` leaves out the wait for a silent party. There are new endings: `denied`, `stranded`, `interrupted` and `moved`.
