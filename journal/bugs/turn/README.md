# Bugs: TURN

## Open

- [A stall of a TURN client's uplink silences its downlink too](bug-a-stalled-uplink-silences-a-turn-downlink.md)

## Partly mended

- [A TURN call that moves to another site's server overbooks that site](bug-a-call-that-changes-site-overbooks-it.md)
- [A relay with several lanes refuses TURN calls for which it has room](bug-a-lanes-share-refused-turn-calls.md)
- [A short pause of its relay stops a TURN client's video over TCP](bug-a-pause-stops-video-over-tcp.md)
- [An ICE restart at a full sibling never connects if its checks back off](bug-a-restart-whose-checks-back-off-never-connects.md)
- [A TURN server overfills its relay, since the edge believes that its clients can move](bug-a-server-overfilled-its-relay.md)
- [A slow clock silenced a TURN client](bug-a-slow-clock-silenced-a-turn-client.md)
- [A surge of refused TURN clients spoiled admitted calls](bug-a-surge-of-refused-clients-spoiled-calls.md)
- [A party lost seconds when its edge was also its TURN server](bug-an-edge-that-is-also-the-turn-server.md)
- [A lane with twice its work lost nearly all its TURN packets](bug-an-overloaded-lane-lost-nearly-all-its-turn-packets.md)
- [Short pauses silence a TURN client without ICE](bug-short-pauses-silence-a-turn-client.md)

## No fix is possible

- [RTCP that was first in a TURN client's stalled uplink came late](bug-a-report-first-in-a-stall-came-late.md)
- [A TURN client's address was sent its call after another client had it](bug-a-turn-address-was-sent-anothers-call.md)
- [TURN passed on an uplink's copies of RTCP, and of a client's own format](bug-copies-of-other-data-passed.md)
- [Through TURN, timestamps that run ahead hide a queue that the client's answers show](bug-timestamps-that-gain-hide-a-queue.md)

## Mended

- [A 401 has no reason in the log](bug-a-401-had-no-reason-in-the-log.md)
- [A block of busy ports makes a TURN server refuse clients while most ports are free](bug-a-block-of-busy-ports-refused-allocations.md)
- [While ICE chose its pair, a call lost its video, or was reserved twice](bug-a-call-was-reserved-twice-or-not-at-all-as-ice-chose.md)
- [A TURN client whose peer was silent stayed unheard after a queue](bug-a-client-with-a-silent-peer-stayed-unheard.md)
- [A congested uplink, or timestamps that lagged, ended a TURN call](bug-a-congested-uplink-ended-a-turn-call.md)
- [A crowd of TCP clients is cut off, though the relay has room](bug-a-crowd-on-tcp-was-cut-off.md)
- [A drained relay still makes TURN allocations](bug-a-drained-relay-makes-allocations.md)
- [A relay that drains its TURN allocations is called ready](bug-a-draining-turn-relay-is-called-ready.md)
- [A full downlink stopped what pion sent through TURN](bug-a-full-downlink-stopped-an-uplink.md)
- [A ChannelBind in the middle of an admitted call ends it on a full link](bug-a-late-channelbind-ended-an-admitted-call.md)
- [A listener's ChannelBind ends an admitted call that is under ten seconds old](bug-a-listeners-channelbind-ends-a-young-call.md)
- [With `failOverTurn`, a short mute costs a call its video on a busy link](bug-a-mute-costs-a-turn-call-its-video.md)
- [On a full link a new TURN call takes the reservation of an admitted one, which goes silent](bug-a-new-call-took-a-quiet-calls-reservation.md)
- [A minting service that starts while a site is dark names only that site's TURN servers](bug-a-new-minter-names-a-dark-sites-servers.md)
- [A reload of `rules.realm` ends allocations whose credentials have expired](bug-a-new-realm-ends-an-allocation.md)
- [A denied TURN user kept its allocation by refreshing it often](bug-a-refresh-revived-a-denied-allocation.md)
- [A TURN client that only listens is silenced by its own Refresh](bug-a-renewed-credential-silences-a-turn-client.md)
- [An admitted TURN call that restarts ICE at a full sibling never connects](bug-a-restart-at-a-full-sibling-never-connected.md)
- [A TURN call whose two parties share a server loses its place when that server dies, and stays silent while new calls get in](bug-a-restart-lost-its-place-when-one-server-had-both-ends.md)
- [A TURN call whose name states no video loses its video when it restarts ICE after its server's death](bug-a-restart-lost-one-direction-of-video.md)
- [One lost Allocate left a long TURN call admitted and silent](bug-a-retransmitted-allocate-silenced-a-call.md)
- [A second of loss ended a TURN client's challenges for good](bug-a-second-of-loss-ended-a-clients-challenges.md)
- [A lifetime of 10 s ended a Firefox call through TURN](bug-a-short-lifetime-ended-a-firefox-call.md)
- [A stranger made a TURN server refuse all allocations](bug-a-stranger-cost-a-turn-server-its-lease.md)
- [Over TCP, a TURN request was never answered if the client's downlink was held up](bug-a-turn-answer-was-dropped-behind-media.md)
- [A TURN call asks as a new one for what it has released by disuse](bug-a-turn-call-asks-anew-for-what-it-released.md)
- [A TURN call over long last miles was admitted, and not heard](bug-a-turn-call-was-admitted-into-silence.md)
- [A TURN client stays silent after its downlink's queue has drained](bug-a-turn-client-stays-silent-after-a-queue.md)
- [Packets are late on a TURN client's second pair, if that has carried any data](bug-a-used-turn-pair-takes-a-queue-for-fresh.md)
- [An address that keeps moving keeps the reservations of calls that have ended](bug-an-address-that-kept-moving-kept-ended-calls.md)
- [An admitted TURN call was refused as a new one](bug-an-admitted-turn-call-was-refused-as-new.md)
- [An overloaded TURN lane loses calls for good](bug-an-overload-outlasted-its-cause.md)
- [An overloaded lane dropped more of TURN's input than it had to](bug-an-overloaded-lane-dropped-too-much-of-turn.md)
- [An unusual RTP clock rate hides a TURN client's uplink queue](bug-an-unusual-clock-rate-hides-a-queue.md)
- [TURN passed on the copies of a data channel in DTLS 1.3](bug-copies-of-dtls-1-3-passed-turn.md)
- [TURN passed copies of a datagram with two DTLS records, and of a sparse stream](bug-copies-of-two-dtls-records-passed-turn.md)
- [Dead pieces of video kept out a TURN call's large datagrams](bug-dead-pieces-kept-out-large-datagrams.md)
- [Every new TURN call is announced to every relay of both sites](bug-every-call-is-announced-to-every-relay.md)
- [Packets that waited as a TURN client changed its allocation came late](bug-late-on-a-pair-at-another-allocation.md)
- [A TURN client's queued packets were late once its media had moved to another pair](bug-late-on-a-turn-clients-second-pair.md)
- [`allow_peers` refuses an address without a prefix length](bug-one-peer-needed-a-prefix-length.md)
- [A TURN client's repeated messages were taken for copies](bug-repeated-messages-were-taken-for-copies.md)
- [TURN dropped a client's own packets if their repeats alternated](bug-repeats-that-alternated-were-dropped.md)
- [The 6 s silences are the limit of 4,096 allocations](bug-the-limit-of-allocations-sent-calls-abroad.md)
- [The minter named relays that serve no TURN](bug-the-minter-named-relays-without-turn.md)
- [A burst cost a TURN call 15 s of audio](bug-turn-audio-taken-for-video.md)
- [A TURN call dies with its own server](bug-turn-call-dies-with-its-server.md)
- [TURN calls of aiortc and werift ended after five minutes](bug-turn-calls-ended-after-five-minutes.md)
- [One TURN user took a link from admitted calls, or stalled the relay](bug-turn-calls-opened-without-limit.md)
- [Honest TURN traffic crashed a relay of several lanes](bug-turn-divides-by-zero.md)
- [TURN sends a packet that is 395 ms old](bug-turn-kept-no-margin-at-the-deadline.md)
- [One TURN user locked all new clients out of a server](bug-turn-ports-used-up.md)
- [A TURN client reached a relay's own ports at its private address](bug-turn-reached-a-relays-private-address.md)
- [One TURN user could put a worker into an endless loop](bug-turn-worker-loops-for-ever.md)
- [Calls with `video_kbps` and no ICE are admitted without their video in one direction](bug-video-was-admitted-one-way-only.md)
- [werift ignored a stale nonce](bug-werift-ignored-a-stale-nonce.md)

<!-- Written by scripts/journal_index.py. -->
