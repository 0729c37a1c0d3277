# Bugs: WebRTC

## Open

- [A bridge that passes on another call's stream is silenced until its next check](bug-a-bridged-stream-is-taken-for-a-newcomers.md)
- [A WebRTC call swings between two edges](bug-a-call-swings-between-two-edges.md)
- [Relays drop packets that a WebRTC party's last mile had left in time](bug-relays-add-to-a-last-miles-loss.md)
- [WebRTC callers stay for 2 to 8 s at a site that hears no other site](bug-webrtc-callers-stayed-at-a-deaf-site.md)
- [Two rarer ways in which a stock client is without media for a second](bug-webrtc-gaps-that-are-left.md)

## Partly mended

- [A browser stayed away from home although its video had stopped](bug-a-browser-stayed-away-without-video.md)
- [A party whose address is in doubt can wait for its next check](bug-a-doubted-party-waits-for-its-check.md)
- [A party without checks was dropped](bug-a-party-without-checks-was-dropped.md)
- [A queue towards a WebRTC party silences what it sends](bug-a-queue-towards-a-party-silences-what-it-sends.md)
- [A rival that had lost the election had the last word](bug-a-rival-that-lost-had-the-last-word.md)
- [After any second offer, Chromium has no standby](bug-a-second-offer-costs-chromium-its-standby.md)
- [A browser's standby knew only its old address](bug-a-standby-knew-only-the-old-address.md)
- [A stream that goes on in another call is taken for a newcomer's](bug-a-transferred-stream-is-taken-for-a-newcomers.md)
- [A WebRTC refusal renewed itself for ever between the candidates](bug-a-webrtc-refusal-renewed-itself.md)
- [A WebRTC call that has outlasted its credential dies if all its candidates restart at once](bug-an-old-webrtc-call-dies-with-all-its-candidates.md)
- [A WebRTC party whose only relay failed went slowly to a distant site, or to the wrong one](bug-webrtc-distant-fallback-site.md)
- [WebRTC video overfills a small relay](bug-webrtc-fills-a-small-relay.md)
- [The edge's own shaping spoiled WebRTC video](bug-webrtc-shaper-spoils-video.md)

## No fix is possible

- [A WebRTC credential that is yet to be used dies with its fleet secret](bug-a-credential-dies-with-its-secret.md)
- [A data channel's packets came twice, and up to a second old](bug-a-data-channels-packets-came-twice.md)
- [Two WebRTC calls were crossed when a NAT gave one party the other's port](bug-a-newcomer-followed-another-calls-media.md)
- [A sidecar sent a dead connection's call to its port's next owner](bug-a-sidecar-sent-a-call-to-its-ports-next-owner.md)
- [A WebRTC party is sent packets twice as its edge changes](bug-an-uplinks-copies-pass-a-change-of-edge.md)
- [A reused address got another call's packets](bug-reused-address.md)
- [A WebRTC sender that overfills its own uplink loses its video](bug-webrtc-overfills-its-own-uplink.md)
- [A bare browser runs out of candidates](bug-webrtc-runs-out-of-candidates.md)

## Mended

- [A bad renewal ends a sidecar's call](bug-a-bad-renewal-ends-a-sidecars-call.md)
- [A sidecar took a bad renewal while its server was away](bug-a-bad-renewal-passed-in-an-ice-restart.md)
- [One bad start erased a sidecar's saved parties](bug-a-bad-start-erased-a-sidecars-parties.md)
- [A browser and the library were admitted to one call](bug-a-browser-and-the-library-were-admitted-together.md)
- [A browser kept a place at home that it never took](bug-a-browser-keeps-a-place-it-never-takes.md)
- [A browser was not heard for 2 s after a move, or heard nothing](bug-a-browser-sent-to-its-former-edge.md)
- [A WebRTC call that begins while a relay is cut off keeps two edges](bug-a-call-from-during-a-cut-keeps-two-edges.md)
- [A WebRTC call that is minted while a relay restarts has no sibling for its whole life](bug-a-call-minted-in-a-restart-has-no-sibling.md)
- [A user who has closed her tab can't rejoin an SFU with one port](bug-a-closed-tab-can-not-rejoin-an-sfu.md)
- [A site that is cut off keeps a party whose other party is at a site with one link](bug-a-cut-off-hub-kept-its-party.md)
- [A standby that went deaf drew a party away, and nothing drew it back](bug-a-deaf-standby-kept-a-party.md)
- [A sidecar answered a good renewal with 422](bug-a-good-renewal-got-422.md)
- [A sidecar's held renewal undid a later request](bug-a-held-renewal-undid-a-later-request.md)
- [A lease that ran out for a moment stranded WebRTC parties](bug-a-lapsed-lease-stranded-webrtc-parties.md)
- [A refusal by a relay that was cut off ends WebRTC calls that another relay has admitted](bug-a-late-refusal-ended-flowing-calls.md)
- [A WebRTC party that came back with a credential for more video never got it](bug-a-new-credential-got-no-more-video.md)
- [After a cut has healed, a WebRTC party keeps two edges, and the next cut can silence it](bug-a-party-kept-two-edges-after-a-cut.md)
- [After a sidecar's pause, calls between two of its parties stayed silent](bug-a-paused-party-followed-an-old-bid.md)
- [An edge with no standby at its site restarts at once, and WebRTC calls are silent for up to 6 s](bug-a-quick-restart-silenced-calls-for-seconds.md)
- [A browser on TCP waits 3 to 4 s for a standby that has restarted](bug-a-restarted-standby-is-waited-for-on-tcp.md)
- [By ICE, a handshake that was retransmitted with the same bytes never passed](bug-a-retransmitted-handshake-never-passed.md)
- [A rolling restart ended a WebRTC call whose home site had been removed](bug-a-rolling-restart-ended-a-call-without-a-home.md)
- [With `joinServer`, a second tab silences both](bug-a-second-tab-silences-a-servers-call.md)
- [A sidecar forgot packets before their deadline](bug-a-sidecar-forgot-packets-before-their-deadline.md)
- [A sidecar that was away for 5 s missed the other party's denial](bug-a-sidecar-misses-a-denial.md)
- [A sidecar said `admitted` after the other party was denied](bug-a-sidecar-stayed-admitted-after-a-denial.md)
- [A sidecar's call that began during a cut had a gap of 1.6 s at the next failure](bug-a-sidecars-call-from-during-a-cut.md)
- [A sidecar whose folder fails crosses calls, or loses them](bug-a-sidecars-folder-fails.md)
- [A sidecar's party that is tried again at once stays refused](bug-a-sidecars-prompt-retry-is-refused.md)
- [A slow sender's packets wait for a lease until they are late](bug-a-slow-senders-packets-wait-for-a-lease.md)
- [A stalled sidecar passed on a data channel's packets late](bug-a-stalled-sidecar-passed-late-data.md)
- [A storm of resends never ended](bug-a-storm-of-resends-never-ended.md)
- [A successor sent a departed party's media to the address's next owner](bug-a-successor-took-an-echo-for-the-party.md)
- [A WebRTC credential whose home site was removed starts no call](bug-a-webrtc-credential-of-a-removed-site.md)
- [A WebRTC party with a good credential is refused for its first one's expiry](bug-a-webrtc-party-keeps-its-first-expiry.md)
- [A WebRTC party swung between two sites after the directory had changed](bug-a-webrtc-party-swings-after-a-removal.md)
- [A browser whose site goes dark in its first seconds is silent for up to 2 s](bug-a-young-browser-has-no-other-site.md)
- [A stream that a WebRTC party added was taken for a newcomer's](bug-an-added-stream-was-taken-for-a-newcomers.md)
- [A bad renewal replaced a credential that had yet to be tried](bug-an-early-bad-renewal-replaced-a-good-credential.md)
- [One empty packet from a caller crashed a relay](bug-an-empty-packet-crashes-a-relay.md)
- [After `drain --undo`, a relay never stood by again for a WebRTC party](bug-an-undrained-relay-never-stood-by-again.md)
- [After a pause, a party's next edge took its audio for repeats](bug-audio-after-a-pause-was-taken-for-repeats.md)
- [A relay that had lost the other relays took WebRTC parties from edges that worked](bug-cut-off-relay-takes-webrtc-parties.md)
- [A WebRTC party was sent some packets twice](bug-duplicates-to-a-stock-client.md)
- [Two libraries are refused as `incompatible` after browsers have left their call](bug-libraries-are-refused-after-browsers.md)
- [News of a browser's move could cross two calls](bug-news-of-a-move-crossed-two-calls.md)
- [A listener is silent for good if an SFU sends one stream in several calls](bug-one-stream-in-many-calls-silences-a-listener.md)
- [By ICE over UDP, every packet over the MTU was lost](bug-packets-over-the-mtu-were-lost.md)
- [Resets silence a browser on TCP whose downlink loses many segments](bug-resets-silence-a-lossy-tcp-client.md)
- [Signed echoes made a sidecar refuse good renewals while its server was away](bug-signed-echoes-stopped-a-renewal.md)
- [The example's SFU lost the voice of a user who joined again](bug-the-example-sfu-lost-a-voice-that-rejoined.md)
- [Two WebRTC calls with one SSRC were crossed when their NAT restarted](bug-two-calls-with-one-ssrc-were-crossed.md)
- [A party on TCP went home after a cut, and was unheard for as long again](bug-unheard-on-its-way-home-over-tcp.md)
- [A WebRTC call was admitted onto a path on which all its packets were dropped](bug-webrtc-admitted-into-silence.md)
- [Relays took a WebRTC party from each other when it came back online, or its home did](bug-webrtc-bidders-fight.md)
- [Nobody moved a WebRTC party whose own path to a live edge failed](bug-webrtc-own-path-fails.md)
- [A quick restart of an edge silenced WebRTC calls](bug-webrtc-quick-restart.md)
- [A standby that had been paused held up a WebRTC party's failover](bug-webrtc-stale-standby.md)
- [A WebRTC call whose only edge died as it was admitted waited 2 s](bug-webrtc-young-call.md)

<!-- Written by scripts/journal_index.py. -->
