//! A link that has lost capacity, and calls that have no other way.
//!
//! Left to itself its queue drops large packets before small ones, and the same unlucky streams time after time,
//! so that some are silent for seconds. The gateway therefore sends no more than it has seen get through, and
//! chooses: repair goes first, then whole video streams, by lot, and only then is the rest [rationed](super::ration).
//! Control messages are rationed with the audio, since their senders will repeat them.

use trunk::Totals;
use wire::{Address, Header, Instant, Rate, Span};

use super::lots::Lots;
use super::ration::Ration;
use super::sounding::Sounding;

/// What is sent is held this far under what was delivered, so that the queue drains.
const UNDERSHOOT: f32 = 0.82;

/// A link that is truly short loses this much more than it did. A slow thread, or a burst, only delays packets.
const OVERFLOWING: f32 = 0.015;
const FEWEST_LOST: f32 = 1.5;

/// Word of a loss has two full queues to cross. That less than this share of the bytes is coming shows 200 ms sooner.
/// It proves nothing among a ration's few datagrams, or on a path that loses the second share anyway.
const CHOKED: f32 = 0.5;
const LOSSY: f32 = 0.1;

/// A full queue turns away large packets first, and a lossy path loses all alike. So it is a queue if this much
/// less of the bytes come than of the datagrams, over at least so many.
const BIASED: f32 = 0.6;
const FEWEST_FOR_BIAS: u16 = 30;

/// If so many cuts in a row have not ended the loss, and it is no more than repair can make up for, it is the path's own.
const MOST_CUTS: u8 = 2;
const REPAIRABLE: f32 = 0.33;

/// What it takes to see every stream a few times.
const LEAST_LOOK: Span = Span::from_millis(90);

/// A rationed link may be sent only a few datagrams in that time, and random loss would then pass for anything.
const FEWEST_IN_A_LOOK: u16 = 14;
const LONGEST_LOOK: Span = Span::from_millis(400);

/// A remedy shows in the acknowledgements after a round trip, and the time that a full queue takes to drain.
const DRAINING: Span = Span::from_millis(150);

/// A rationed link that delivers this share of what it is sent is cut no further.
const DRAINED: f32 = 0.9;

/// Nothing is repaired for this long after the link last overflowed.
const AUSTERITY: Span = Span::from_secs(1);

/// If this much gets through, audio is spared at the first cut. The other gateways may have video to shed.
const MILD: f32 = 0.7;

/// A few datagrams may not show what gets through, so no cut leaves less than this share of the audio.
const DEEPEST_CUT: f64 = 0.25;

/// What the gateways at either end have seen of the link lately. The more it is, the less proof is needed: a thin
/// trunk may never see its queue fill, and a full one looks much like a longer, lossy path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Alert {
    Calm,
    /// Its queue has been seen to fill.
    Suspect,
    /// Video has been shed and none let back, so a new overflow is a new fall. There is no time to lose.
    Dire,
}

/// More was sent than got through.
pub(super) struct Overflow {
    pub delivered: f32,
    pub rtt: Span,
    /// What this gateway may send, if the queue is to drain.
    fits: Rate,
}

pub(super) struct Triage {
    /// The share of datagrams that the link lost before its queue grew.
    background: f32,
    /// The totals since it has been losing more than that.
    losing: Totals,
    /// When the queue was first seen to overflow since the last cut, and the bytes delivered until then.
    queued: Option<(Instant, u32)>,
    cuts: u8,
    /// Whether the last look found it choked, and the one before. One key frame can do that to one.
    choked: [bool; 2],
    /// When the present look began, and the trunks' totals then.
    look: (Instant, Totals),
    deaf_until: Instant,
    /// Nothing is repaired until then.
    pub austere_until: Instant,
    ration: Option<Ration>,
}

impl Triage {
    pub fn new(now: Instant, background: f32, totals: Totals) -> Self {
        Self {
            background,
            losing: Totals::default(),
            cuts: 0,
            choked: [false; 2],
            queued: None,
            look: (now, totals),
            deaf_until: now,
            austere_until: now,
            ration: None,
        }
    }

    /// Whether a frame that has no other way may take the link.
    pub fn lets_through(&mut self, now: Instant, header: &Header) -> bool {
        match (&mut self.ration, header.to) {
            (Some(ration), Address::Caller(leg, _)) => ration.lets_through(now, leg, header.kind),
            _ => true,
        }
    }

    /// Counts bytes that are put on the link.
    pub fn charge(&mut self, now: Instant, bytes: u64) {
        self.ration.iter_mut().for_each(|ration| ration.charge(now, bytes));
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.look.0 + LEAST_LOOK
    }

    /// Ends the present look if it has lasted long enough, and says what it found wrong.
    pub fn review(&mut self, now: Instant, sounding: Sounding, alert: Alert) -> Option<Overflow> {
        if !self.is_due(now) || self.has_seen_too_little(now, sounding.totals) {
            return None;
        }
        let (began, before) = std::mem::replace(&mut self.look, (now, sounding.totals));
        let totals = sounding.totals.since(before);
        self.choked = [(totals.bytes_delivered as f32) < CHOKED * totals.bytes_sent as f32, self.choked[0]];
        // Repair would come out of the ration.
        self.ration.take_if(|ration| ration.is_needless(now));
        if self.ration.is_some() {
            self.austere_until = self.austere_until.max(now + LEAST_LOOK * 2);
        }
        // A trunk with a new session counts from nothing again.
        if began < self.deaf_until || totals.bytes_sent > u32::MAX / 2 {
            self.queued = None;
            return None;
        }
        if !sounding.is_queued() {
            (self.losing, self.queued, self.cuts) = (Totals::default(), None, 0);
            return None;
        }
        self.losing = [self.losing, totals].into_iter().sum();
        if !self.is_losing(totals, alert) {
            return None;
        }
        let loss = 1.0 - f32::from(self.losing.arrived) / f32::from(self.losing.answered);
        if self.cuts >= MOST_CUTS && loss < REPAIRABLE {
            (self.background, self.cuts, self.ration) = (loss, 0, None);
            return None;
        }
        let (since, until_then) = *self.queued.get_or_insert((began, before.bytes_delivered));
        let carried = Rate::of(sounding.totals.bytes_delivered.wrapping_sub(until_then).into(), now - since);
        let (sent, delivered) = (totals.bytes_sent as f32, totals.bytes_delivered as f32);
        // Losses are told late, so those from before a cut are still coming in while its queue drains.
        let is_draining = self.ration.is_some() && delivered > sent * DRAINED;
        let is_short = !is_draining && delivered * UNDERSHOOT < sent;
        (is_short && (alert > Alert::Calm || self.is_biased())).then(|| Overflow {
            delivered: (delivered / sent).min(0.99),
            rtt: sounding.rtt,
            fits: carried.scaled(UNDERSHOOT.into()),
        })
    }

    fn has_seen_too_little(&self, now: Instant, totals: Totals) -> bool {
        let (began, before) = self.look;
        self.ration.is_some()
            && (self.deaf_until..now).contains(&began)
            && now < began + LONGEST_LOOK
            && totals.since(before).answered < FEWEST_IN_A_LOOK
    }

    fn is_losing(&self, totals: Totals, alert: Alert) -> bool {
        let (answered, arrived) = (f32::from(totals.answered), f32::from(totals.arrived));
        let is_choked = self.choked == [true; 2];
        answered - arrived >= FEWEST_LOST + answered * (2.0 * self.background + OVERFLOWING)
            || (is_choked && alert == Alert::Dire && self.ration.is_none() && self.background < LOSSY)
    }

    /// Makes what is sent fit. Returns the percentage of calls whose video must go, and rations the rest if that
    /// is not enough.
    pub fn cut(&mut self, now: Instant, Overflow { delivered, rtt, fits }: Overflow, lots: &Lots) -> u8 {
        let (percent, is_enough) = lots.to_drop(1.0 - delivered * UNDERSHOOT);
        let is_enough = is_enough || (self.cuts == 0 && delivered > MILD);
        (self.deaf_until, self.cuts) = (now + rtt + DRAINING, self.cuts.saturating_add(1));
        self.austere_until = self.deaf_until + AUSTERITY;
        if !is_enough {
            let fits = fits.max(lots.indispensable(now).scaled(DEEPEST_CUT));
            self.ration.get_or_insert_with(|| Ration::new(now)).cut(now, fits, self.austere_until);
        }
        percent
    }

    pub fn end_ration(&mut self) {
        self.ration = None;
    }

    fn is_biased(&self) -> bool {
        let Totals { bytes_answered, bytes_delivered, answered, arrived, .. } = self.losing;
        answered >= FEWEST_FOR_BIAS
            && bytes_delivered as f32 / (bytes_answered as f32)
                < BIASED * f32::from(arrived) / f32::from(answered)
    }
}

#[cfg(test)]
mod tests {
    use wire::{CallId, Kind, Leg, Location, Party, Path, RelayId, SiteId};

    use super::*;

    /// Its trunks' round trip has grown by a full queue.
    struct Gateway {
        triage: Triage,
        sounding: Sounding,
        now: Instant,
    }

    impl Gateway {
        fn new() -> Self {
            let (now, totals) = (Instant(1_000_000), Totals::default());
            let sounding = Sounding { totals, queue: Span::from_millis(100), rtt: Span::from_millis(30) };
            Self { triage: Triage::new(now, 0.0, totals), sounding, now }
        }

        /// A look passes, in which 100 datagrams and 10,000 bytes are sent, and so many percent of each come.
        fn look(&mut self, datagrams: u16, bytes: u32, alert: Alert) -> Option<Overflow> {
            let more = Totals {
                bytes_sent: 10_000,
                bytes_answered: 10_000,
                bytes_delivered: 100 * bytes,
                answered: 100,
                arrived: datagrams,
            };
            (self.now, self.sounding.totals) =
                (self.now + LEAST_LOOK, [self.sounding.totals, more].into_iter().sum());
            self.triage.review(self.now, self.sounding, alert)
        }
    }

    #[test]
    fn delay_alone_never_costs_a_call_its_video() {
        let mut gateway = Gateway::new();
        assert!((0..50).all(|_| gateway.look(100, 50, Alert::Suspect).is_none()));
    }

    #[test]
    fn once_video_has_been_shed_a_trickle_of_answers_is_proof_enough() {
        let verdicts = [(30, Alert::Suspect), (70, Alert::Dire), (30, Alert::Dire)].map(|(bytes, alert)| {
            let mut gateway = Gateway::new();
            [(); 2].map(|()| gateway.look(100, bytes, alert).is_some())
        });
        assert_eq!(verdicts, [[false, false], [false, false], [false, true]]);
    }

    #[test]
    fn loss_is_taken_for_a_queue_only_if_someone_saw_it_fill_or_it_picks_large_packets() {
        let verdicts = [(75, Alert::Calm), (75, Alert::Suspect), (30, Alert::Calm)]
            .map(|(bytes, alert)| Gateway::new().look(75, bytes, alert).is_some());
        assert_eq!(verdicts, [false, true, true]);
    }

    #[test]
    fn only_as_much_video_goes_as_must_and_audio_only_if_that_is_not_enough() {
        let outcomes = [60, 5].map(|delivered| {
            let (mut gateway, mut lots) = (Gateway::new(), Lots::default());
            [12, 57, 93].into_iter().for_each(|lot| lots.note(gateway.now, lot, 3_000, true));
            lots.note(gateway.now, 12, 1_000, false);
            let overflow = gateway.look(70, delivered, Alert::Suspect).unwrap();
            (gateway.triage.cut(gateway.now, overflow, &lots), gateway.triage.ration.is_some())
        });
        assert_eq!(outcomes, [(60, false), (95, true)]);
    }

    #[test]
    fn audio_is_thinned_evenly_and_comes_back() {
        let (mut gateway, mut lots, edge) = (Gateway::new(), Lots::default(), RelayId::default());
        lots.note(gateway.now, 0, 10_000, false);
        let overflow = gateway.look(61, 61, Alert::Suspect).unwrap();
        gateway.triage.cut(gateway.now, overflow, &lots);
        // Ten streams send what the link was offered, of which half is now to go.
        let mut kept = vec![Vec::new(); 10];
        for stream in (0..10).cycle().take(2_040) {
            gateway.now += Span::from_millis(2);
            let leg = Leg { call: CallId(wire::mix(stream as u64, 0)), party: Party::A };
            let to = Address::Caller(leg, Location { edge, standby: None });
            let header = Header::new(Kind::Audio, to, Path::at(SiteId(0)));
            let is_kept = gateway.triage.lets_through(gateway.now, &header);
            gateway.triage.charge(gateway.now, if is_kept { 222 } else { 0 });
            kept[stream].push(is_kept);
        }
        for kept in kept.iter().map(|kept| &kept[4..]) {
            assert_eq!(kept[..40].iter().filter(|&&kept| kept).count(), 20);
            assert!(
                kept[..40].windows(2).all(|two| two[0] != two[1]) && kept[150..].iter().all(|&kept| kept)
            );
        }
    }
}
