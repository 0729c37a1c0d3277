//! The video circuit breaker: a receiver whose video is too broken to show asks the sender for the minimum rate.
//!
//! The idea is that of RFC 8083. The overlay tells a sender of the congestion that it knows of, but only the receiver
//! sees every cause: an overloaded relay, a very lossy path, packets that are just too late. Video at the minimum rate
//! has frames of one packet and the priority of audio, so it gets through where audio does.
//!
//! Beside video, each audio packet carries a count of the video packets sent, so a still picture is not mistaken for a broken one. It
//! also says whether a last mile limits the video. That limit is probed with the video itself, so some breaks are
//! expected.
//!
//! On the longest paths this feedback is too slow, since the request and the first small frame need 400 ms each. There
//! the breaker trips on the age of the audio, and the party also cuts its own video until the other's request could
//! have arrived.

use wire::{Instant, Span, VIDEO_AGE, VideoRate};

/// Video is broken when less than this share is delivered over `BAD_WINDOWS` windows or more, and in the last. A frame
/// of five packets is then rarely complete, and a key frame has had time to cross a slow link.
const LEAST_DELIVERED: f32 = 0.7;
const WINDOW: Span = Span::from_millis(90);
const BAD_WINDOWS: u32 = 3;

/// The time for noticing broken video and for the round trip that cuts it, if a picture is to be back within a second.
const RECOVERY: Span = Span::from_millis(700);

/// With packets this old there is no time for that. Video is then cut after fewer windows, and both ways at once.
const FAR: Span = Span::from_millis(300);
const BAD_WINDOWS_IF_FAR: u32 = 2;

/// Video that arrives in stretches of this many packets, on average, is losing whole frames and not parts of each.
const WHOLE_FRAME: u32 = 4;

/// A longer silence of audio is an outage, which a lower rate would not cure.
const OUTAGE: Span = Span::from_millis(150);

/// Audio that stays too old for this long shows a long path.
const STAYS_OLD: Span = Span::from_millis(15);

/// A sequence number this far back means that the sender restarted: it is more packets than are ever in flight.
const RESTARTED: u32 = 5_000;

/// How long the minimum rate is requested. It doubles each time that video breaks again within `LONGEST_HOLD`, unless a
/// last mile has limited it meanwhile.
const FIRST_HOLD: Span = Span::from_secs(1);
const LONGEST_HOLD: Span = Span::from_secs(8);

/// The last byte of a packet of audio: this flag, and the low bits of the count of video packets that have been sent.
const ACCESS_LIMITED: u8 = 1 << 7;

/// Audio has a trailer for this long after the last packet of video: longer than that can wait, and then be judged.
pub const REPORT_FOR: Span = Span::from_secs(1);

/// Builds the last byte of an audio packet.
pub fn trailer(video_sent: u8, is_access_limited: bool) -> u8 {
    (video_sent % ACCESS_LIMITED) | if is_access_limited { ACCESS_LIMITED } else { 0 }
}

/// Counts of video packets in one measurement window.
#[derive(Default)]
struct Window {
    began: Instant,
    /// Packets sent, according to the audio's trailers.
    sent: u32,
    /// Packets expected from the sequence numbers seen, so that video which is only delayed does not count as lost.
    expected: u32,
    delivered: u32,
    /// How often sequence numbers were skipped.
    holes: u32,
}

/// The sums of consecutive windows.
#[derive(Clone, Copy, Default)]
struct Run {
    windows: u32,
    expected: u32,
    delivered: u32,
    holes: u32,
}

impl Run {
    /// Whether the run has lasted long enough to trip the breaker, on a path with this `round_trip`.
    ///
    /// A failover loses whole frames for up to a round trip, and then mends itself. That is waited out if there is time.
    fn is_long_enough(self, round_trip: Span) -> bool {
        let may_be_failover = self.delivered >= self.holes * WHOLE_FRAME;
        let patience = (round_trip + WINDOW).min(RECOVERY - round_trip);
        self.windows >= BAD_WINDOWS && (!may_be_failover || WINDOW * u64::from(self.windows) >= patience)
    }

    fn and(self, expected: u32, delivered: u32, holes: u32) -> Self {
        Self {
            windows: self.windows + 1,
            expected: self.expected + expected,
            delivered: self.delivered + delivered,
            holes: self.holes + holes,
        }
    }
}

fn is_broken(expected: u32, delivered: u32) -> bool {
    delivered == 0 || (delivered as f32) < LEAST_DELIVERED * expected as f32
}

#[derive(Default)]
pub struct Reception {
    /// When audio last arrived, and the low bits of the video packet count that it carried.
    last_audio: Option<(Instant, u8)>,
    /// One more than the highest sequence number of video.
    next_video: u32,
    window: Window,
    bad_run: Run,
    hold: Span,
    held_until: Instant,
    /// Since when all audio has been too old, and until when the outgoing path is assumed to be as long.
    old_since: Option<Instant>,
    own_held_until: Instant,
    /// Since when all audio has been older than `FAR`.
    far_since: Option<Instant>,
    /// When any last came.
    audio_heard: Instant,
    /// When the newest that has come was sent.
    newest_audio: Instant,
}

impl Reception {
    /// Notes the first arrival of the packet of video with this `sequence` number.
    pub fn note_video(&mut self, sequence: u32, is_in_time: bool) {
        // A number far below the highest is from a sender that has restarted.
        if sequence >= self.next_video || self.next_video - sequence > RESTARTED {
            self.window.expected += (sequence + 1).saturating_sub(self.next_video);
            self.window.holes += u32::from(sequence > self.next_video);
            self.next_video = sequence + 1;
        }
        self.window.delivered += u32::from(is_in_time);
    }

    /// Notes a packet of audio with this [`trailer`], in time or not. `round_trip` is that of the call's path.
    pub fn note_audio(&mut self, now: Instant, trailer: u8, round_trip: Span) {
        if trailer & ACCESS_LIMITED != 0 {
            self.hold = Span::ZERO;
        }
        // With the flag shifted out, the count wraps as a byte does.
        let video_sent = trailer << 1;
        let Some((_, before)) = self.last_audio.filter(|&(at, _)| now < at + OUTAGE) else {
            (self.last_audio, self.window, self.bad_run) =
                (Some((now, video_sent)), Window { began: now, ..Window::default() }, Run::default());
            return;
        };
        // Reordered audio carries an older count.
        let more = video_sent.wrapping_sub(before).cast_signed().max(0).cast_unsigned();
        self.last_audio = Some((now, before.wrapping_add(more)));
        self.window.sent += u32::from(more >> 1);
        let Window { began, sent, expected, delivered, holes } = self.window;
        if now < began + WINDOW || sent + delivered == 0 {
            return;
        }
        self.window = Window { began: now, ..Window::default() };
        // Retransmissions arrive in bursts, so one good window does not end a run that is bad on the whole.
        let run = self.bad_run.and(expected, delivered, holes);
        self.bad_run = if is_broken(run.expected, run.delivered) && now >= self.held_until {
            run
        } else {
            Run::default()
        };
        let is_far = self.far_since.is_some_and(|since| since <= began);
        let is_urgent = is_far && self.bad_run.windows >= BAD_WINDOWS_IF_FAR;
        if (is_urgent || self.bad_run.is_long_enough(round_trip)) && is_broken(expected, delivered) {
            if is_far {
                self.own_held_until = now + FIRST_HOLD;
            }
            let is_relapse = self.hold > Span::ZERO && now < self.held_until + LONGEST_HOLD;
            self.hold = if is_relapse { LONGEST_HOLD.min(self.hold * 2) } else { FIRST_HOLD };
            (self.held_until, self.bad_run) = (now + self.hold, Run::default());
        }
    }

    /// Notes the `age` of a packet of audio that was `sent` then. One that a later packet has overtaken was replayed or
    /// resent, and says nothing of the path.
    pub fn note_audio_sent(&mut self, now: Instant, sent: Instant, age: Span) {
        if sent >= self.newest_audio {
            self.newest_audio = sent.min(now);
            self.note_audio_age(now, age);
        }
    }

    fn note_audio_age(&mut self, now: Instant, age: Span) {
        self.audio_heard = now;
        self.far_since = (age > FAR).then(|| self.far_since.unwrap_or(now));
        self.old_since = (age > VIDEO_AGE).then(|| self.old_since.unwrap_or(now));
        if self.old_since.is_some_and(|since| now - since >= STAYS_OLD) {
            if now >= self.held_until {
                self.own_held_until = now + FIRST_HOLD;
            }
            self.held_until = self.held_until.max(now + FIRST_HOLD);
        }
    }

    /// Whether audio has stopped for so long that the end of a hold must not wait for it.
    pub fn is_muted(&self, now: Instant) -> bool {
        now >= self.audio_heard + FIRST_HOLD
    }

    /// Whether this party should send the minimum, since a path that grows longer mostly does so both ways.
    pub fn holds_own_video(&self, now: Instant) -> bool {
        now < self.own_held_until
    }

    /// The most video that the other party should send, if there is a limit.
    pub fn limit(&self, now: Instant) -> Option<VideoRate> {
        (now < self.held_until).then_some(VideoRate::LEAST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten seconds of audio. `video` gives the packets sent and delivered beside each, or nothing if the audio is lost too.
    /// Returns the tenths of a second at which the limit came or went.
    fn changes(video: impl Fn(u64) -> Option<(u32, u32)>) -> Vec<u64> {
        changes_on_path(Span::ZERO, video)
    }

    fn changes_on_path(round_trip: Span, video: impl Fn(u64) -> Option<(u32, u32)>) -> Vec<u64> {
        let (mut reception, mut total, mut was_limited) = (Reception::default(), 0_u32, false);
        let mut step = |ms: u64| {
            let now = Instant((1_000 + ms) * 1_000);
            total += video(ms).map_or(3, |(sent, _)| sent);
            if let Some((_, delivered)) = video(ms) {
                (total - delivered..total).for_each(|sequence| reception.note_video(sequence, true));
                reception.note_audio(now, trailer(total as u8, false), round_trip);
            }
            std::mem::replace(&mut was_limited, reception.limit(now).is_some()) != was_limited
        };
        (0..10_000).step_by(20).filter(|&ms| step(ms)).map(|ms| ms / 100).collect()
    }

    #[test]
    fn broken_video_is_limited_and_tried_again_ever_less_often() {
        assert_eq!(changes(|ms| Some((4, if ms < 1_000 { 4 } else { 2 }))), [13, 23, 25, 45, 47, 87, 89]);
    }

    #[test]
    fn a_long_paths_failover_is_waited_out_unless_the_cure_would_come_too_late() {
        let first_limit = |round_trip, broken_for: u64| {
            let is_lost = |ms| (1_000..1_000 + broken_for).contains(&ms) && ms % 40 == 0;
            let video = |ms| Some((5, if is_lost(ms) { 0 } else { 5 }));
            changes_on_path(Span::from_millis(round_trip), video).first().copied()
        };
        assert_eq!([100, 320].map(|round_trip| first_limit(round_trip, 350)), [Some(13), None]);
        assert_eq!([320, 500].map(|round_trip| first_limit(round_trip, 9_000)), [Some(15), Some(13)]);
        let scattered = |ms| Some((4, if ms < 1_000 { 4 } else { 2 }));
        assert_eq!(changes_on_path(Span::from_millis(320), scattered)[0], 13);
    }

    #[test]
    fn video_that_a_last_mile_limits_is_tried_again_as_soon_each_time() {
        let mut reception = Reception::default();
        let mut limited_ms = 0;
        for (step, now) in (0..1_000).map(|step| (step, Instant(1_000_000 + u64::from(step) * 20_000))) {
            reception.note_video(step * 4, true);
            reception.note_audio(now, trailer((step * 4) as u8, true), Span::ZERO);
            limited_ms = if reception.limit(now).is_some() { limited_ms + 20 } else { 0 };
            assert!(limited_ms <= 1_000);
        }
        assert!(reception.held_until > Instant(19_000_000));
    }

    #[test]
    fn audio_that_stays_old_cuts_video_both_ways_and_a_replay_does_not() {
        let (mut reception, at) = (Reception::default(), |ms: u64| Instant(ms * 1_000));
        let mut limits_after = |ms, is_too_old| {
            reception.note_audio_age(at(ms), if is_too_old { wire::LIFETIME } else { Span::ZERO });
            (reception.limit(at(ms)).is_some(), reception.holds_own_video(at(ms)))
        };
        let replay = [(100, true), (101, true), (102, false), (120, true)];
        assert_eq!(replay.map(|(ms, is_old)| limits_after(ms, is_old)), [(false, false); 4]);
        assert_eq!([140, 1_100].map(|ms| limits_after(ms, true)), [(true, true); 2]);
        assert_eq!([1_200, 2_100].map(|ms| limits_after(ms, false)), [(true, false), (false, false)]);
    }

    #[test]
    fn a_paced_replay_between_two_bundles_of_fresh_audio_cuts_no_video_and_a_longer_path_does() {
        let is_cut = |packets: [(u64, u64); 3]| {
            let (mut reception, at) = (Reception::default(), |ms: u64| Instant(ms * 1_000));
            for (sent, heard) in packets {
                reception.note_audio_sent(at(heard), at(sent), at(heard) - at(sent));
            }
            reception.limit(at(packets[2].1)).is_some()
        };
        assert!(!is_cut([(1_250, 1_360), (990, 1_370), (1_010, 1_390)]), "a replay has cut video");
        assert!(is_cut([(970, 1_080), (990, 1_370), (1_010, 1_390)]));
    }

    #[test]
    fn on_a_far_path_broken_video_is_cut_sooner_and_both_ways() {
        let first_cut = |age_ms, is_broken: bool| {
            let mut reception = Reception::default();
            (1..100_u32).find_map(|step| {
                let now = Instant(u64::from(step) * 20_000);
                if !is_broken {
                    reception.note_video(step, true);
                }
                reception.note_audio_age(now, Span::from_millis(age_ms));
                reception.note_audio(now, trailer(step as u8, false), Span::from_millis(160));
                reception.limit(now).map(|_| (step * 20, reception.holds_own_video(now)))
            })
        };
        assert_eq!([250, 330].map(|age| first_cut(age, true)), [Some((320, false)), Some((220, true))]);
        assert_eq!(first_cut(330, false), None);
    }

    #[test]
    fn an_outage_a_slide_show_and_a_little_loss_are_not_broken_video() {
        assert_eq!(changes(|ms| (!(2_000..2_600).contains(&ms)).then_some((3, 3))), [0; 0]);
        assert_eq!(
            changes(|ms| Some(if ms % 1_000 == 0 { (40, 0) } else { (0, u32::from(ms % 1_000 == 20) * 40) })),
            [0; 0]
        );
        assert_eq!(changes(|_| Some((5, 4))), [0; 0]);
    }
}
