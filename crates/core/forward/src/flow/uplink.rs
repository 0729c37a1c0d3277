//! A packet's way up from its party: it is metered, policed, and given a header for each copy.

use rtp::Protocol;
use wire::reception::{Meter, has_more_pieces};
use wire::{Address, Header, Instant, Kind, Path, Timestamp, TrafficClass, VideoRate};

use super::policer::PACKET_OVERHEAD;
use super::{Access, Copies, Flow, Grade, MediaPlan, Plan, Policer};
use crate::Counters;
use crate::view::View;

/// A packet from a party, as its access hands it over.
#[derive(Clone, Copy)]
pub struct FromParty<'a> {
    pub kind: Kind,
    pub sent_at: Timestamp,
    pub body: &'a [u8],
    pub grade: Grade,
}

/// The sending side of an attached party.
#[derive(Default)]
pub struct Uplink {
    /// There is none until the other party has been found.
    pub plan: Option<Plan>,
    /// Measures the party's last mile.
    pub meter: Meter,
    /// Its packets of media, and those that were beyond its reservation.
    pub packets: u64,
    pub policed: u64,
    /// How many of the app's packets those were, and whether the audio and the video packet at hand are among them.
    pub over_rate: u32,
    is_counted: [bool; 2],
    is_odd_audio: bool,
    /// When a TURN client's first packet came. Until then its server held them for admission, which is not its last mile's doing.
    released: Option<Instant>,
    /// What a stock client's audio has cost so far.
    pub audio: AudioCost,
}

/// The bytes on the wire of a party's audio, with its reports, since its first packet of RTP.
#[derive(Clone, Copy, Default)]
pub struct AudioCost {
    pub since: Instant,
    pub bytes: u32,
    /// Of RTP.
    pub packets: u32,
}

impl AudioCost {
    /// No more are counted.
    const PACKETS: u32 = 400;

    /// Counts a `body` whose packet has this `offset`. Checks and handshakes are left out, since they soon grow rare.
    fn note(&mut self, now: Instant, body: &[u8], offset: usize) {
        let protocol = Protocol::of(body.get(offset..).unwrap_or_default());
        if !protocol.is_media() {
            return;
        }
        if self.packets == 0 {
            *self = Self { since: now, ..Self::default() };
        }
        self.packets += u32::from(protocol != Protocol::Rtcp);
        self.bytes = self.bytes.saturating_add((body.len() + PACKET_OVERHEAD) as u32);
    }
}

/// A packet's header, and the paths that get a best-effort copy of it.
pub(crate) struct Marked {
    pub header: Header,
    pub backup: Option<Path>,
    /// The path of a [spare copy](Header::is_spare_video), which takes no detour.
    pub hedge: Option<Path>,
}

impl Flow {
    /// Gives its uplink a new `plan`.
    pub fn follow(&mut self, plan: Option<Plan>) {
        let before = std::mem::replace(&mut self.uplink.get_or_insert_default().plan, plan);
        let [before, after] = [before, plan].map(|it| Some(it?.media?.video));
        // A TURN server asks only once it has seen the excess, and seldom. Any other party could so clear its debt at will.
        if self.access == Access::Turn && before.is_some() && after > before {
            self.policer.forgive();
        }
    }

    /// Meters and polices a packet that is not a signal. Returns `None` if it is dropped.
    #[inline(always)]
    pub(crate) fn admit_up(
        &mut self,
        now: Instant,
        packet: &FromParty,
        is_on_time: bool,
        view: &mut View,
        counters: &mut Counters,
    ) -> Option<Marked> {
        let &FromParty { kind, sent_at, body, .. } = packet;
        let (uplink, mut sample) = (self.uplink.as_mut()?, self.access.sample(kind, sent_at.at, body));
        if self.access == Access::Turn {
            let released = *uplink.released.get_or_insert(now);
            sample.iter_mut().for_each(|it| it.sent_at = it.sent_at.max(released));
        }
        if kind == Kind::Audio && self.access != Access::Trunk && uplink.audio.packets < AudioCost::PACKETS {
            uplink.audio.note(
                now,
                body,
                if self.access == Access::Turn { wire::embedded::FRAMING } else { 0 },
            );
        }
        match (sample, &mut uplink.meter) {
            (Some(sample), meter) if is_on_time => _ = meter.note(now, self.deadline.for_meter(sample)),
            (Some(_), meter) => meter.skip(),
            // A call's first handshake comes before its media.
            (None, meter) if self.access == Access::Ice && uplink.packets > 0 && rtp::is_handshake(body) => {
                meter.note_handshake(now);
            }
            (None, _) => {}
        }
        let marked = self.mark(now, packet, view, counters);
        if kind.is_media() && !(self.access == Access::Trunk && has_more_pieces(kind, body)) {
            self.uplink.as_mut()?.is_counted[usize::from(kind == Kind::Video)] = false;
        }
        marked
    }

    #[inline(always)]
    fn mark(
        &mut self,
        now: Instant,
        packet: &FromParty,
        view: &mut View,
        counters: &mut Counters,
    ) -> Option<Marked> {
        let (&FromParty { kind, body, grade, .. }, uplink) = (packet, self.uplink.as_mut()?);
        let Some(plan) = uplink.plan.as_ref().filter(|plan| plan.media.is_some() || !kind.is_media()) else {
            counters.unadmitted += u64::from(kind.is_media());
            return None;
        };
        let is_assured = grade == Grade::Usual
            && plan.is_assured
            && (kind.is_media() || self.policer.prioritises_control(now, body.len()));
        let (to, route) =
            (Address::Caller(self.leg.other(), plan.peer), plan.media.as_ref().map(|it| &it.route));
        let header = Header {
            class: if is_assured { kind.class() } else { TrafficClass::BestEffort },
            backup: route.and_then(|it| it.backup),
            is_pinned: self.access == Access::Ice,
            ..Header::new(kind, to, route.map_or_else(|| view.path_to(plan.peer.edge.site), |it| it.primary))
        };
        let Some(&MediaPlan { video, is_minimal, .. }) = plan.media.as_ref().filter(|_| kind.is_media())
        else {
            return Some(Marked { header, backup: None, hedge: None });
        };
        let limits = (video, is_minimal, self.access);
        let earned = uplink.police(now, &mut self.policer, limits, packet, counters)?;
        let media = uplink.plan.as_ref()?.media.as_ref()?;
        let header = if is_assured { media.entitlement.mark(header, earned) } else { header };

        uplink.is_odd_audio ^= kind == Kind::Audio;
        let is_its_turn =
            media.copies == Copies::All || media.copies == Copies::EveryOther && uplink.is_odd_audio;
        let is_copied = media.startup_copies.covers(now, kind) || kind == Kind::Audio && is_its_turn;
        let hedge = match header.class {
            TrafficClass::Audio => media.hedge.filter(|path| view.planner().is_broken(path)),
            TrafficClass::Video if media.copies_video && !is_copied => media.route.backup,
            _ => None,
        };
        Some(Marked { header, backup: media.route.backup.filter(|_| is_copied), hedge })
    }
}

impl Uplink {
    /// The class that a packet of media earns, or `None` if it is so far beyond the reservation that it is dropped.
    fn police(
        &mut self,
        now: Instant,
        policer: &mut Policer,
        (video, is_minimal, access): (VideoRate, bool, Access),
        &FromParty { kind, body, grade, .. }: &FromParty,
        counters: &mut Counters,
    ) -> Option<TrafficClass> {
        self.packets += 1;
        if grade == Grade::Excess {
            return policer.tolerates(now, kind, body.len()).then_some(TrafficClass::BestEffort);
        }
        policer.classify(now, video, (is_minimal, access != Access::Trunk), kind, body.len()).or_else(|| {
            self.policed += 1;
            let was_counted = std::mem::replace(&mut self.is_counted[usize::from(kind == Kind::Video)], true);
            self.over_rate = self.over_rate.wrapping_add((!was_counted).into());
            counters.policed += 1;
            let is_tolerated = policer.tolerates(now, kind, body.len());
            counters.over_limit += u64::from(!is_tolerated);
            is_tolerated.then_some(TrafficClass::BestEffort)
        })
    }
}
