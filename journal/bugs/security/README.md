# Bugs: Security

## No fix is possible

- [A denied WebRTC party returned on another credential of its leg](bug-a-denied-party-returned-on-another-credential.md)
- [A fixed SSRC lets anyone guess a party's stream, and take its leg once it has left](bug-a-fixed-ssrc-lets-a-stranger-guess-a-stream.md)
- [A stranger's flood degrades admitted calls](bug-a-flood-fills-a-link.md)
- [A forged check sent a WebRTC party's packets into another call](bug-a-forged-check-takes-an-address.md)
- [A call's secret that leaks later opens a recording of the call](bug-a-leaked-secret-opens-recordings.md)
- [One recorded check took a WebRTC party's media away, and let junk into its call](bug-a-replayed-check-takes-the-media.md)
- [A stolen relay denies service for as long as it is listed](bug-a-stolen-relay-denies-service.md)
- [A stolen relay can pass an old packet off as new](bug-a-stolen-relay-hides-a-packets-age.md)
- [A standby took any stream for proof of its party](bug-any-stream-proves-a-party.md)

## Mended

- [Denying a user who has left locks her successor out of the call](bug-a-denial-locks-out-a-successor.md)
- [A denied party attached again and again](bug-a-denied-party-attached-for-ever.md)
- [A denied user ends a call that was handed over to another](bug-a-denied-user-ends-a-call-that-was-handed-over.md)
- [A denied user stayed in her call as her successor](bug-a-denied-user-passed-for-her-successor.md)
- [A denied WebRTC user stayed in her call, at a standby that had only heard of her address](bug-a-denied-user-stayed-at-a-standby.md)
- [`deny --wait` exits with 0 while a relay that `enrol` has forgotten carries the denied user's call](bug-a-forgotten-relay-missed-a-denial.md)
- [A join token that leaked later opened the fleet's secrets](bug-a-join-token-opens-recordings.md)
- [A new host got a removed relay's name, admin token and vote](bug-a-new-host-got-a-removed-relays-name.md)
- [A proxy's certificate can delete acknowledged mail, and nobody is told](bug-a-proxys-certificate-deletes-mail-unseen.md)
- [An observer whose echo came first took a party's held packets](bug-a-quick-echo-took-held-packets.md)
- [A relay that woke believed what had waited through its pause](bug-a-relay-that-woke-believed-old-answers.md)
- [A removed issuer's unused tokens could still start a call](bug-a-removed-issuer-still-started-calls.md)
- [A join token that had been replaced still let a host join](bug-a-replaced-join-token-still-worked.md)
- [A removed proxy's certificate works again after a restore, or when the cell is founded again](bug-a-restore-undid-a-revocation.md)
- [A relay that returned with an old directory served denied users](bug-a-returning-relay-served-denied-users.md)
- [The stores log that a stolen proxy's certificate is revoked, and it still opens them](bug-a-revocation-was-logged-falsely.md)
- [A WebRTC party could not be denied by the user of its second credential](bug-a-second-credential-could-not-be-denied.md)
- [A publisher could set a serial that nothing could follow](bug-a-serial-that-nothing-could-follow.md)
- [A stolen edge's false ports cut a caller off from every relay](bug-a-stolen-edge-tells-false-ports.md)
- [The runbook's steps leave a stolen host of `relay --join` in the fleet](bug-a-stolen-host-joined-again.md)
- [A stolen key was listed again, around an upgrade](bug-a-stolen-key-came-back-around-an-upgrade.md)
- [A stolen relay froze a site's link state, beyond its own removal](bug-a-stolen-relay-freezes-link-state.md)
- [A stolen relay refused its own removal, and every denial](bug-a-stolen-relay-refused-its-own-removal.md)
- [What a stolen relay told its siblings outlived its removal](bug-a-stolen-relays-lies-outlive-it.md)
- [Calls that a stolen relay began outlived its removal](bug-a-thiefs-calls-outlive-its-removal.md)
- [A token was good for up to 2 s after it expired](bug-a-token-was-good-for-two-more-seconds.md)
- [A voter answered polls at any rate](bug-a-voter-answered-polls-at-any-rate.md)
- [A WebRTC user could not be denied](bug-a-webrtc-user-can-not-be-denied.md)
- [A stranger at the admin port made a relay allocate gigabytes](bug-admin-port-takes-gigabytes.md)
- [An error of the minting service repeated a whole credential](bug-an-error-repeated-a-credential.md)
- [One caller turned its attaches into top-priority traffic on a link](bug-attaches-draw-a-flood-of-signals.md)
- [A WebRTC party turned its checks into top-priority traffic on a link](bug-checks-draw-a-flood-of-signals.md)
- [`deny --undo` and `trace` took one user's name for another's hash](bug-deny-took-a-name-for-a-hash.md)
- [Dependencies had never been checked for advisories](bug-dependencies-were-never-checked.md)
- [`enrol` prints its token into the system's log](bug-enrol-logged-its-token.md)
- [Expired WebRTC credentials drew a flood of offers](bug-expired-credentials-drew-a-flood-of-offers.md)
- [One user's false signatures shut out all new WebRTC calls](bug-false-signatures-shut-out-webrtc-calls.md)
- [One credential disturbed others' calls over TCP](bug-one-credential-evicts-tcp-calls.md)
- [One TURN user silences other people's calls](bug-one-turn-user-silenced-other-calls.md)
- [The minting service kept a thief's directory after its key was replaced](bug-the-minter-kept-a-thiefs-directory.md)
- [Tokens and calls' secrets crossed the network in clear](bug-tokens-crossed-the-network-in-clear.md)
- [Someone on the path could forge the votes that confirm a change](bug-votes-could-be-forged.md)

<!-- Written by scripts/journal_index.py. -->
