use super::*;

/// One client's stream. Each packet comes 20 ms after the last.
#[derive(Default)]
struct Sender {
    classifier: Classifier,
    now: Instant,
    ssrc: u8,
    sequence: u16,
    timestamp: u32,
}

const MARKED: [u8; 2] = [0x80, 0x80 | 96];
const PLAIN: [u8; 2] = [0x80, 96];
const PADDED: [u8; 2] = [0xa0, 96];

impl Sender {
    fn webrtc() -> Self {
        let mut sender = Self::default();
        sender.classifier.classify(Instant(0), &[22, 0xfe, 0xfd]);
        sender
    }

    /// Sends packets, each given by its first two bytes, its size and its step of the timestamps.
    fn send(&mut self, packets: &[([u8; 2], usize, u32)]) -> String {
        let mut classify = |&(head, size, ticks): &([u8; 2], usize, u32)| {
            self.now += Span::from_millis(20);
            (self.sequence, self.timestamp) = (self.sequence + 1, self.timestamp + ticks);
            let mut packet =
                [&head[..], &self.sequence.to_be_bytes(), &self.timestamp.to_be_bytes(), &[self.ssrc; 4]]
                    .concat();
            packet.resize(size, 0);
            if self.classifier.classify(self.now, &packet) == Kind::Video { 'v' } else { 'a' }
        };
        packets.iter().map(&mut classify).collect()
    }
}

#[test]
fn speech_stays_audio_through_the_markers_that_begin_its_spurts() {
    let packets = [MARKED, PLAIN, MARKED, PLAIN, MARKED].map(|head| (head, 120, 0));
    assert_eq!(Sender::webrtc().send(&packets), "aaaaa");
}

/// As pion and aiortc send it.
#[test]
fn so_does_audio_whose_every_packet_is_marked() {
    for ticks in [160, 320, 882, 960, 2_880, 19_200] {
        assert!(!Sender::webrtc().send(&[(MARKED, 120, ticks); 100]).contains('v'), "{ticks}");
    }
}

#[test]
fn padding_is_audio_in_a_stream_of_speech_and_video_in_a_stream_of_its_own() {
    let mut sender = Sender::webrtc();
    assert_eq!(
        sender.send(&[PLAIN, PADDED, PADDED, PADDED, PADDED, PLAIN, PLAIN].map(|it| (it, 84, 0))),
        "aaaaaaa"
    );
    sender.ssrc = 2;
    assert_eq!(sender.send(&[PADDED, PADDED, PADDED, PLAIN, PADDED].map(|it| (it, 84, 0))), "vvvvv");
}

/// Its frames are 33, 32 or 34 ms apart, and 32 ms have as many ticks as 60 ms of Opus.
#[test]
fn a_still_picture_is_video_from_its_second_small_frame_on() {
    let frames = [2_970, 2_970, 2_880, 3_060, 2_880, 2_880, 2_970].map(|ticks| (MARKED, 90, ticks));
    assert_eq!(Sender::webrtc().send(&frames), "avvvvvv");
}

#[test]
fn the_short_end_of_a_frame_is_video_even_without_a_marker() {
    assert_eq!(Sender::webrtc().send(&[650, 650, 650, 200].map(|size| (PLAIN, size, 0))), "vvvv");
}

#[test]
fn music_is_audio_until_it_needs_a_reservation_of_video() {
    // Opus at 128 and at 510 kbit/s.
    assert!(!Sender::webrtc().send(&[(PLAIN, 350, 960); 500]).contains('v'));
    assert!(!Sender::webrtc().send(&[(PLAIN, 1_300, 960); 500]).contains('a'));
}

#[test]
fn audio_that_a_stall_has_held_up_stays_audio() {
    let mut sender = Sender::webrtc();
    sender.send(&[(PLAIN, 120, 960); 10]);
    for _ in 0..150 {
        sender.now = Instant(3_000_000);
        assert_eq!(sender.send(&[(PLAIN, 120, 960)]), "a");
    }
}

#[test]
fn data_that_only_looks_like_rtp_is_judged_by_its_rate() {
    let kinds = |size| {
        let mut sender = Sender::default();
        String::from_iter((0..200).map(|ssrc| {
            sender.ssrc = ssrc;
            sender.send(&[([0xa0, 0xf0], size, 7)])
        }))
    };
    assert!(!kinds(100).contains('v'));
    assert!(kinds(590).contains('v'));
}

/// As Firefox sends it on a full link: 64 kbit/s of Opus, and two probes of fifteen packets every second.
#[test]
fn audio_stays_audio_through_the_probes_in_its_stream() {
    let mut sender = Sender::webrtc();
    for _ in 0..20 {
        assert!(!sender.send(&[(PLAIN, 201, 960); 50]).contains('v'));
        for _ in 0..30 {
            sender.now = sender.now - Span::from_millis(20);
            assert_eq!(sender.send(&[(PADDED, 295, 0)]), "a");
        }
    }
}
