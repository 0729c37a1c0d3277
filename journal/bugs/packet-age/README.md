# Bugs: Packet age

## Open

- [A clock that was kept right by steps overstated ages again and again](bug-a-clock-kept-by-steps-overstated-ages.md)
- [By ICE on TCP, media is lost until a backlog is seen to end](bug-ice-on-tcp-needs-to-see-a-backlog-end.md)
- [By ICE, an admitted call of sparse senders is silent on long last miles](bug-sparse-senders-are-silent-on-long-last-miles.md)
- [A few timely packets are lost after faults on both ways of a last mile](bug-timely-packets-are-lost-after-two-faults.md)
- [Video at 1 or 2 frames a second loses its B-frames, by TURN without ICE](bug-very-slow-video-loses-its-b-frames.md)

## Partly mended

- [A lost echo cost a data channel timely packets](bug-a-lost-echo-cost-timely-data.md)
- [A stream whose timestamps stepped far back was silent for a second](bug-a-step-back-silenced-a-stream.md)
- [Slow video with long runs of B-frames is dropped as late, by TURN without ICE](bug-slow-video-with-long-groups-is-dropped.md)
- [Video whose timestamps lagged was dropped for good](bug-video-that-lagged-fell-silent.md)

## No fix is possible

- [A frame that a reordered backlog puts behind its echoes comes late](bug-a-frame-behind-its-echoes-came-late.md)
- [The last frame of a stream can straggle past its audio, and come late](bug-a-last-frame-straggles-beside-audio.md)
- [A wall clock that is a little wrong can silence a long link](bug-a-wrong-clock-silences-a-long-link.md)
- [A packet that is held up after the last edge reaches a stock client late](bug-held-up-after-the-last-edge.md)
- [What waited in a stock client's uplink was delivered late](bug-late-from-a-queued-uplink.md)
- [Packets were delivered late over a last mile or a link that is slower one way](bug-late-on-an-uneven-last-mile.md)
- [A path that is only just in time carries nothing](bug-silent-on-a-path-just-in-time.md)
- [A TURN client fell silent when its ICE agent stopped answering](bug-silent-once-ice-stopped-answering.md)

## Mended

- [A backlog that came in bursts was delivered seconds late](bug-a-backlog-in-bursts-was-forgiven.md)
- [A clock that was put right was not believed](bug-a-clock-that-was-put-right-was-not-believed.md)
- [A held telephone key was taken for a queue](bug-a-held-key-was-taken-for-a-queue.md)
- [A WebRTC party's media is delivered up to 2 s late when its uplink stalls or slows](bug-a-new-edge-takes-a-queue-for-fresh.md)
- [A new trunk corrected its clock for a route that had ended](bug-a-new-trunk-took-over-an-old-route.md)
- [A pause within a turn sent expired packets](bug-a-pause-within-a-turn-sent-expired-packets.md)
- [A server's media comes late if it queues on the way to its sidecar](bug-a-queue-before-a-sidecar-goes-unseen.md)
- [Packets are late through a relay that first met their sender during a queue](bug-a-relay-first-met-a-party-in-a-queue.md)
- [Once its stream had stopped, a resent packet came again and again](bug-a-resent-packet-came-again-and-again.md)
- [A lone stream with a clock of 1 kHz loses timely packets](bug-a-slow-clock-loses-timely-packets.md)
- [A stall in its first moments costs a TURN client without ICE up to 0.9 s more](bug-a-stall-before-a-rate-is-known.md)
- [Video that stalled just after a mute came late, by TURN without ICE](bug-a-stall-just-after-a-mute-came-late.md)
- [After a step of a clock, a failover on a full link cuts admitted video](bug-a-stepped-clock-makes-tickets-lapse.md)
- [A stream that begins again a few seconds back may be dropped for up to 10 s](bug-a-stream-that-begins-again-soon-waits.md)
- [A stream whose numbers or timestamps seemed to have gone back was no longer timed](bug-a-stream-that-seemed-to-go-back-was-no-longer-timed.md)
- [On AF_XDP in a time namespace, WebRTC calls were silent](bug-af-xdp-dated-frames-by-the-hosts-clock.md)
- [The first packets on an idle trunk were dropped as late](bug-an-idle-trunk-lost-its-clock.md)
- [A packet that was overtaken on a stock client's uplink was taken for new](bug-an-overtaken-packet-was-taken-for-new.md)
- [An unusual clock rate hides an uplink's queue](bug-an-unusual-clock-rate-hides-a-queue.md)
- [Audio that was once taken for Opus fell silent](bug-audio-taken-for-opus-fell-silent.md)
- [With BBR, a stock client on TCP got late media with no fault](bug-bbr-held-media-in-the-kernel.md)
- [Packets that grew late while they waited for a client's TCP were not counted](bug-drops-before-tcp-were-not-counted.md)
- [A long link with jitter counted twice, and its packets were dropped as late](bug-jittery-link-counted-twice.md)
- [Packets were late after a right clock was stepped, or with a wrong position](bug-late-after-a-clock-was-stepped.md)
- [A paused or starved relay sent stock clients late packets](bug-late-after-a-relays-pause.md)
- [Packets were late after a wrong step that followed many right ones](bug-late-after-many-right-steps.md)
- [Packets were delivered late behind two full links that grew longer](bug-late-behind-two-full-links.md)
- [A packet from a WebRTC party that is away was delivered late](bug-late-from-a-party-that-is-away.md)
- [Numbers that went back cost a TURN client 0.8 s](bug-numbers-that-went-back-cost-a-second.md)
- [By ICE, reordered echoes or a backlog on TCP cost timely packets](bug-reordered-echoes-cost-timely-packets.md)
- [Video frames that are sent out of order can come late after a stall](bug-reordered-frames-come-late-after-a-stall.md)
- [Calls went silent some minutes after their link's route had grown longer](bug-silent-after-a-longer-route.md)
- [A TURN client's timestamps that went back hid its queue](bug-timestamps-that-went-back-hid-a-queue.md)
- [A clock rate that was judged too high let packets come late or twice](bug-too-high-a-rate-made-packets-young.md)
- [With two audio tracks, a TURN client's packets were never dated](bug-two-audio-tracks-were-never-dated.md)
- [Two random stories of a last mile on TCP deliver packets late](bug-two-random-last-miles-deliver-late.md)
- [Video was taken for Opus for good, and delivered late](bug-video-was-taken-for-opus.md)
- [Video whose timestamps never moved was dropped after each pause](bug-video-without-a-clock-was-taken-for-late.md)

<!-- Written by scripts/journal_index.py. -->
