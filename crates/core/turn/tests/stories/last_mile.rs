//! A stock client's streams, and the faults of its last mile. The relay's stories of ICE use them too. Times are in ms.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// One of a client's streams of RTP.
#[derive(Clone, Debug)]
pub struct Track {
    pub hertz: u64,
    pub every_ms: u64,
    pub bytes: usize,
    /// It sends nothing in this time, and its timestamps run on unless they `stand_still`.
    pub muted: Range<u64>,
    pub stand_still: bool,
    /// From then on it sends one packet a second, and its timestamps step as before.
    pub lags_from: u64,
    /// At this time its timestamps step ahead by so much, and they gain so many ms in each second.
    pub step: (u64, u64),
    pub gain: u64,
    /// Its frames come in groups of these sizes in turn. The last of each is sent ahead of the others, which are B-frames.
    pub groups: &'static [u64],
    /// The first bytes of its packets, if they are not RTP.
    pub head: &'static [u8],
}

pub const OPUS: Track = Track {
    hertz: 48_000,
    every_ms: 20,
    bytes: 60,
    muted: 0..0,
    stand_still: false,
    lags_from: u64::MAX,
    step: (0, 0),
    gain: 0,
    groups: &[1],
    head: &[],
};
pub const VIDEO: Track = Track { hertz: 90_000, every_ms: 33, bytes: 1_100, ..OPUS };
/// A data channel in DTLS 1.3, and RTCP.
pub const DATA: Track = Track { every_ms: 50, head: &[0x2f, 0, 0, 0, 55], ..OPUS };
pub const REPORTS: Track = Track { every_ms: 250, head: &[0x81, 201], ..OPUS };

impl Track {
    /// The packet that it sends at this time, if any. That is the next after its last `sequence` number.
    pub fn packet(&self, now: u64, ssrc: u32, sequence: &mut u16) -> Option<Vec<u8>> {
        let lagging = now.saturating_sub(self.lags_from);
        if !now.is_multiple_of(if lagging > 0 { 1_000 } else { self.every_ms }) || self.muted.contains(&now) {
            return None;
        }
        let has_stood = self.stand_still && now >= self.muted.end;
        let clock = now - u64::from(has_stood) * (self.muted.end - self.muted.start);
        let clock = clock - lagging + lagging / 1_000 * self.every_ms;
        let clock = clock + u64::from(now >= self.step.0) * self.step.1 + now * self.gain / 1_000;
        let clock = clock + self.lead(now / self.every_ms) * self.every_ms;
        *sequence = sequence.wrapping_add(1);
        let packet = rtp(now, ssrc, *sequence, clock * self.hertz / 1_000, self.bytes);
        Some([self.head, &packet[self.head.len()..]].concat())
    }

    /// By how many frames the timestamp of the one that is sent in this `turn` is ahead of a B-frame's.
    fn lead(&self, turn: u64) -> u64 {
        let leads =
            self.groups.iter().flat_map(|&size| (0..size).map(move |n| if n == 0 { size } else { 0 }));
        let lead = leads.cycle().nth((turn % self.groups.iter().sum::<u64>()) as usize).unwrap();
        if self.groups == [1] { 0 } else { lead }
    }
}

/// What happens on one way of the last mile.
#[derive(Clone, Debug)]
pub enum Fault {
    None,
    Loss(Range<u64>),
    /// Only answers to checks are lost.
    AnswerLoss(Range<u64>),
    /// Nothing passes. What was held then comes in bursts this far apart, each twice the last, as when TCP recovers.
    Stall(Range<u64>, u64),
    /// A queue grows by a tenth of the time, up to a second, and is gone at the end.
    Queue(Range<u64>),
    /// The same, but it grows by so many ms in each second, up to 700.
    SlowQueue(Range<u64>, u64),
    /// Every eighth packet is held for so long, while others pass it.
    Stragglers(Range<u64>, u64),
    /// Every eighth packet comes again after so long.
    Copies(Range<u64>, u64),
    /// The last packet of video before this time comes again every 100 ms, as after NACKs.
    Resends(Range<u64>),
}

impl Fault {
    /// When a `packet` that is `sent` then comes out.
    pub fn exits(&self, sent: u64, packet: &[u8]) -> Vec<u64> {
        let is_picked = packet[0] == 0x80 && packet[3] % 8 == 3;
        match self {
            Self::Loss(time) if time.contains(&sent) => vec![],
            Self::AnswerLoss(time) if time.contains(&sent) && packet[0] == 1 => vec![],
            Self::Stall(time, 0) if time.contains(&sent) => vec![time.end],
            Self::Stall(time, apart @ 1..) if sent >= time.start => {
                vec![sent.max(time.end + apart * u64::from(((sent - time.start) / 20 + 1).ilog2()))]
            }
            Self::Queue(time) if time.contains(&sent) => {
                vec![time.end.min(sent + 1_000.min((sent - time.start) / 10))]
            }
            Self::SlowQueue(time, growth) if time.contains(&sent) => {
                vec![time.end.min(sent + 700.min((sent - time.start) * growth / 1_000))]
            }
            Self::Stragglers(time, delay) if time.contains(&sent) && is_picked => vec![sent + delay],
            Self::Copies(time, delay) if time.contains(&sent) && is_picked => vec![sent, sent + delay],
            Self::Resends(time)
                if packet.len() == VIDEO.bytes
                    && (sent + 1..=sent + VIDEO.every_ms).contains(&time.start) =>
            {
                (sent..time.end).step_by(100).collect()
            }
            _ => vec![sent],
        }
    }

    /// What it becomes on a connection with this `round_trip`.
    pub fn on_tcp(&self, round_trip: u64) -> Self {
        match self.clone() {
            Self::Loss(time) => Self::Stall(time, round_trip),
            Self::Stragglers(time, delay) => Self::Stall(time.start..time.start + delay, 0),
            other => other,
        }
    }

    /// When it holds nothing any longer.
    pub fn end(&self) -> u64 {
        match self {
            Self::None => 0,
            Self::Stall(time, _) => (time.end..).find(|&sent| self.exits(sent, &[0]) == [sent]).unwrap(),
            Self::Loss(time) | Self::AnswerLoss(time) | Self::Queue(time) | Self::Resends(time) => time.end,
            Self::SlowQueue(time, _) | Self::Stragglers(time, _) | Self::Copies(time, _) => time.end,
        }
    }
}

pub fn rtp(now: u64, ssrc: u32, sequence: u16, ticks: u64, bytes: usize) -> Vec<u8> {
    let counts = [&sequence.to_be_bytes()[..], &(ticks as u32).to_be_bytes(), &ssrc.to_be_bytes()].concat();
    [&[0x80, 96][..], &counts, &now.to_be_bytes(), &vec![0; bytes - 20]].concat()
}

/// Data with no timestamps: alone, and sent just ahead of speech, of muted Opus and of video.
pub fn undated_tracks() -> impl Iterator<Item = Vec<Track>> {
    let beside = || [None, Some(OPUS), Some(Track { every_ms: 400, ..OPUS }), Some(VIDEO)];
    [DATA, REPORTS]
        .into_iter()
        .flat_map(move |data| beside().map(|it| [data.clone()].into_iter().chain(it).collect()))
}

/// Some streams, and a fault for the uplink and for the downlink.
pub fn draw(random: &mut ChaCha8Rng) -> (Vec<Track>, [Fault; 2]) {
    let count = *[1, 1, 2, 3, 8, 16].choose(random).unwrap();
    let time = |random: &mut ChaCha8Rng| {
        let start = random.random_range(1_500..6_000);
        start..start + random.random_range(200..8_000)
    };
    let track = |_| {
        let hertz =
            *[8_000, 12_000, 16_000, 22_050, 24_000, 32_000, 44_100, 48_000, 90_000].choose(random).unwrap();
        // Many streams must be thin, to stay within the call's rate.
        let lengths = if count > 3 { &[60, 80, 100, 120][..] } else { &[20, 30, 40, 60] };
        let track = match hertz {
            90_000 if count <= 3 => Track { every_ms: random.random_range(25..100), ..VIDEO },
            _ => Track { hertz, every_ms: *lengths.choose(random).unwrap(), bytes: 30, ..OPUS },
        };
        Track { muted: if random.random_ratio(1, 3) { time(random) } else { 0..0 }, ..track }
    };
    let mut tracks: Vec<_> = (0..count).map(track).collect();
    let [up, down] = [7, 4].map(|kinds| match random.random_range(0..kinds) {
        0 => Fault::None,
        1 => Fault::Loss(time(random)),
        2 => Fault::Stall(time(random), *[0, 40, 140].choose(random).unwrap()),
        3 => Fault::Queue(time(random)),
        4 => Fault::Stragglers(time(random), random.random_range(50..3_000)),
        5 => Fault::Copies(time(random), random.random_range(1..3_000)),
        _ => Fault::Resends(time(random)),
    });
    // If no later frame overtakes one that straggles, it might as well have waited in its sender's pacer.
    if matches!(up, Fault::Stragglers(..)) {
        tracks.iter_mut().filter(|it| it.hertz == VIDEO.hertz).for_each(|it| it.muted = 0..0);
    }
    (tracks, [up, down])
}
