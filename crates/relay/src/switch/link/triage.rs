//! A link that has lost capacity, and calls that have no other way.
//!
//! Left to itself its queue drops large packets before small ones, and the same unlucky streams time after time,
//! so that some are silent for seconds. The gateway therefore sends no more than it has seen get through, and
//! chooses: repair goes first, then whole video streams, by lot, and only then some of everyone's audio.
//! Control messages are thinned with the audio, since their senders will repeat them.

use trunk::{Quality, Totals};
use wire::{Address, Instant, Span};

use crate::switch::{Frame, gate};

/// What is sent is held this far under what was delivered, so that the queue drains.
const UNDERSHOOT: f32 = 0.82;

/// A link that is truly short ends with a long queue, and loses this much more than it did. A slow thread, or a
/// burst, only delays packets.
const LONG_QUEUE: Span = Span::from_millis(60);
const OVERFLOWING: f32 = 0.015;
const FEWEST_LOST: f32 = 1.5;

/// A full queue turns away large packets first, and a lossy path loses all alike. So it is a queue if this much
/// less of the bytes come than of the datagrams, over at least so many.
const BIASED: f32 = 0.6;
const FEWEST_FOR_BIAS: u16 = 30;

/// If so many cuts in a row have not ended the loss, and it is no more than repair can make up for, it is the path's own.
const MOST_CUTS: u8 = 4;
const REPAIRABLE: f32 = 0.33;

/// What it takes to see every stream a few times.
const LEAST_LOOK: Span = Span::from_millis(90);

/// A remedy shows in the acknowledgements after a round trip, and the time that a full queue takes to drain.
const DRAINING: Span = Span::from_millis(150);

/// Lots are counted in bands this wide.
const BAND: u8 = 5;

/// Nothing is repaired for this long after the link last overflowed. Then audio comes back, this share each second.
const AUSTERITY: Span = Span::from_secs(1);
const RECOVERY: f32 = 0.3;

/// Audio is thinned by the time of its birth, in slots as long as its packets, and never to less than this.
const SLOT: Span = Span::from_millis(20);
const LEAST_AUDIO: f32 = 0.2;

/// Sending a little less takes half a second to drain a full queue, and no large packet gets through meanwhile.
/// So when audio has to be thinned at all, none is sent at first for this long.
const HUSH: Span = Span::from_millis(80);

/// On a link this short of room, an audio frame has a datagram to itself, and draws an acknowledgement.
const DATAGRAM: u64 = 80;

/// What has been put on the link lately.
#[derive(Default)]
struct Look {
    began: Instant,
    /// The trunks' totals when it began.
    totals: Totals,
    video: [u64; 100 / BAND as usize],
    audio: u64,
}

/// More was sent than got through.
pub(super) struct Overflow {
    pub delivered: f32,
    pub rtt: Span,
    excess: u64,
    look: Look,
}

pub(super) struct Triage {
    /// The share of datagrams that the link lost before its queue grew.
    background: f32,
    /// The totals since it has been losing more than that.
    losing: Totals,
    cuts: u8,
    look: Look,
    deaf_until: Instant,
    hushed_until: Instant,
    austere_until: Instant,
    /// The share of audio that is kept until then.
    audio_kept: f32,
}

impl Triage {
    pub fn new(now: Instant, background: f32, trunks: &[Quality]) -> Self {
        Self {
            background,
            losing: Totals::default(),
            cuts: 0,
            look: Look::begin(now, trunks),
            deaf_until: now,
            hushed_until: now,
            austere_until: now,
            audio_kept: 1.0,
        }
    }

    /// Whether the link has lately overflowed, so that a resend would only push out something else.
    pub fn is_austere(&self, now: Instant) -> bool {
        now < self.austere_until
    }

    /// Says whether a frame that has no other way may take the link, and counts it if so.
    pub fn lets_through(&mut self, now: Instant, frame: &Frame) -> bool {
        let (Address::Caller(leg, _), cost) = (frame.header.to, gate::cost(frame.body)) else { return true };
        if frame.header.is_dispensable() {
            self.look.video[usize::from(leg.call.lot() / BAND)] += cost;
        } else if !frame.header.vital {
            // Each stream's losses are evenly spaced, and those of different streams fall at different times.
            let (slot, kept) = ((frame.born.0 / SLOT.0 + frame.flow()) % 1_000, self.audio_kept(now));
            if now < self.hushed_until || (slot as f32 * kept).fract() >= kept {
                return false;
            }
            self.look.audio += cost + DATAGRAM;
        }
        true
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.look.began + LEAST_LOOK
    }

    /// Ends the present look if it has lasted long enough, and says what it found wrong.
    ///
    /// A thin trunk may never see its queue fill, and a full one looks much like a longer, lossy path. So more
    /// proof is needed, unless the link `is_suspect` because some gateway at either end has seen it fill.
    pub fn review(&mut self, now: Instant, trunks: &[Quality], is_suspect: bool) -> Option<Overflow> {
        if !self.is_due(now) {
            return None;
        }
        let look = std::mem::replace(&mut self.look, Look::begin(now, trunks));
        let totals = self.look.totals.since(look.totals);
        // A trunk with a new session counts from nothing again.
        if look.began < self.deaf_until || totals.bytes_sent > u32::MAX / 2 {
            return None;
        }
        let (answered, arrived) = (f32::from(totals.answered), f32::from(totals.arrived));
        let is_losing = answered - arrived >= FEWEST_LOST + answered * (2.0 * self.background + OVERFLOWING);
        let Some(&Quality { rtt, .. }) = trunks.iter().find(|trunk| is_queued(trunk)) else {
            (self.losing, self.cuts) = (Totals::default(), 0);
            return None;
        };
        self.losing = [self.losing, totals].into_iter().sum();
        let loss = 1.0 - f32::from(self.losing.arrived) / f32::from(self.losing.answered);
        if is_losing && self.cuts >= MOST_CUTS && loss < REPAIRABLE {
            (self.background, self.cuts, self.audio_kept) = (loss, 0, 1.0);
            return None;
        }
        let (sent, delivered) = (totals.bytes_sent as f32, totals.bytes_delivered as f32);
        (is_losing && (is_suspect || self.is_biased()) && delivered * UNDERSHOOT < sent).then(|| Overflow {
            delivered: (delivered / sent).min(0.99),
            rtt,
            excess: (sent - delivered * UNDERSHOOT) as u64,
            look,
        })
    }

    /// Makes what is sent fit. Returns the percentage of calls whose video must go, and thins audio if that is not enough.
    pub fn cut(&mut self, now: Instant, Overflow { rtt, mut excess, look, .. }: Overflow) -> u8 {
        let mut percent = 0;
        for (band, &bytes) in (1..).zip(&look.video) {
            if excess > 0 && bytes > 0 {
                (percent, excess) = (band * BAND, excess.saturating_sub(bytes));
            }
        }
        if excess > 0 {
            self.hushed_until = now + HUSH;
        }
        let kept = 1.0 - excess as f32 / look.audio.max(1) as f32;
        self.audio_kept = (self.audio_kept(now) * kept.max(0.5)).max(LEAST_AUDIO);
        (self.deaf_until, self.cuts) = (now + rtt + DRAINING, self.cuts.saturating_add(1));
        self.austere_until = self.deaf_until + AUSTERITY;
        percent
    }

    /// Lets all audio through again.
    pub fn relent(&mut self) {
        self.audio_kept = 1.0;
    }

    fn is_biased(&self) -> bool {
        let Totals { bytes_answered, bytes_delivered, answered, arrived, .. } = self.losing;
        answered >= FEWEST_FOR_BIAS
            && bytes_delivered as f32 / (bytes_answered as f32)
                < BIASED * f32::from(arrived) / f32::from(answered)
    }

    fn audio_kept(&self, now: Instant) -> f32 {
        (self.audio_kept + RECOVERY * (now - self.austere_until).as_millis_f64() as f32 / 1e3).min(1.0)
    }
}

/// Whether there may be a long queue on the way.
pub(super) fn is_queued(trunk: &Quality) -> bool {
    trunk.queue.max(trunk.swelling) >= LONG_QUEUE
}

impl Look {
    fn begin(now: Instant, trunks: &[Quality]) -> Self {
        Self { began: now, totals: trunks.iter().map(|trunk| trunk.totals).sum(), ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use trunk::Health;
    use wire::{CallId, Header, Kind, Leg, Location, Party, Path, Rate, RelayId, SiteId};

    use super::*;

    /// One trunk, whose round trip has grown by a full queue.
    struct Gateway {
        triage: Triage,
        trunk: Quality,
        now: Instant,
    }

    impl Gateway {
        fn new() -> Self {
            let now = Instant(1_000_000);
            let trunk = Quality {
                health: Health::Good,
                since: now,
                silent_since: Instant::NEVER,
                rtt: Span::from_millis(30),
                loss: 0.0,
                sent: Rate::ZERO,
                totals: Totals::default(),
                heard: now,
                confirmed: now,
                queue: Span::ZERO,
                swelling: Span::from_millis(100),
            };
            Self { triage: Triage::new(now, 0.0, &[trunk]), trunk, now }
        }

        fn offer(&mut self, kind: Kind, lot: u8, bytes: usize) -> bool {
            let call = (0..10_000).map(|n| CallId(wire::mix(n, 0))).find(|call| call.lot() == lot).unwrap();
            let via = RelayId { site: SiteId(0), index: 0 };
            let to = Address::Caller(Leg { call, party: Party::A }, Location { edge: via, standby: None });
            let header = Header::new(kind, to, Path::at(via.site));
            self.triage.lets_through(self.now, &Frame { header, born: self.now, body: &vec![0; bytes], via })
        }

        /// A look passes, in which 100 datagrams and 10,000 bytes are sent, and so many percent of each come.
        fn look(&mut self, datagrams: u16, bytes: u32, is_suspect: bool) -> Option<Overflow> {
            let more = Totals {
                bytes_sent: 10_000,
                bytes_answered: 10_000,
                bytes_delivered: 100 * bytes,
                answered: 100,
                arrived: datagrams,
            };
            (self.now, self.trunk.totals) =
                (self.now + LEAST_LOOK, [self.trunk.totals, more].into_iter().sum());
            self.triage.review(self.now, &[self.trunk], is_suspect)
        }
    }

    #[test]
    fn delay_alone_never_costs_a_call_its_video() {
        let mut gateway = Gateway::new();
        assert!((0..50).all(|_| gateway.look(100, 50, true).is_none()));
    }

    #[test]
    fn loss_is_taken_for_a_queue_only_if_someone_saw_it_fill_or_it_picks_large_packets() {
        let verdicts = [(75, false), (75, true), (30, false)]
            .map(|(bytes, is_suspect)| Gateway::new().look(75, bytes, is_suspect).is_some());
        assert_eq!(verdicts, [false, true, true]);
    }

    #[test]
    fn only_as_much_video_goes_as_must_and_no_audio() {
        let mut gateway = Gateway::new();
        [12, 57, 93].into_iter().for_each(|lot| assert!(gateway.offer(Kind::Video, lot, 3_000)));
        let overflow = gateway.look(70, 60, true).unwrap();
        assert_eq!(gateway.triage.cut(gateway.now, overflow), 60);
        assert!(gateway.offer(Kind::Audio, 12, 100));
    }

    #[test]
    fn audio_is_thinned_evenly_and_comes_back() {
        let mut gateway = Gateway::new();
        (0..40).for_each(|lot| assert!(gateway.offer(Kind::Audio, lot, 120)));
        let overflow = gateway.look(40, 40, true).unwrap();
        gateway.triage.cut(gateway.now, overflow);
        gateway.now += HUSH;
        let kept: Vec<_> = (0..200)
            .map(|_| {
                gateway.now += SLOT;
                gateway.offer(Kind::Audio, 7, 120)
            })
            .collect();
        assert_eq!(kept[..40].iter().filter(|&&kept| kept).count(), 20);
        assert!(kept[..40].windows(2).all(|two| two[0] != two[1]) && kept[150..].iter().all(|&kept| kept));
    }
}
