//! The flow table: one flat record for each party at this relay, with all that its packets need.
//!
//! The edge's control writes the records. A packet finds its own once: by its session on the way up from the party, and by
//! its leg on the way down. Library, WebRTC and TURN parties differ only in their [`Access`].
//!
//! - `plan`: the headers of a party's packets, and the choice of their class
//! - `uplink`: applies the plan to each packet, and counts them
//! - `policer`: rate limits on what a party may send
//! - `receivers`: the index by leg
//! - `duplicates`: filtering second copies on the way down

mod duplicates;
mod plan;
mod policer;
mod receivers;
mod uplink;

use std::mem::offset_of;
use std::ops::Range;

use trunk::AccessId;
use wire::prefetch::Pass;
use wire::reception::{Meter, Sample};
use wire::{Deadline, Instant, Kind, Leg, TrafficClass};

pub use self::duplicates::Repeats;
pub use self::plan::{Copies, Entitlement, Grade, MediaPlan, Plan, StartupCopies};
pub use self::policer::Policer;
use self::receivers::Receivers;
pub(crate) use self::uplink::Marked;
pub use self::uplink::{AudioCost, FromParty, Uplink};
use crate::switch::Packet;

/// How a party is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// It uses the caller library, over a trunk.
    Trunk,
    /// It is a stock WebRTC client, behind the ICE agent.
    Ice,
    /// It runs in this process, as an allocation of the TURN server.
    Turn,
}

impl Access {
    /// What a meter needs of such a party's packet, if that is media.
    fn sample(self, kind: Kind, sent_at: Instant, body: &[u8]) -> Option<Sample> {
        match self {
            Self::Trunk => Sample::sealed(kind, sent_at, body),
            Self::Ice => rtp::sample(kind, sent_at, body),
            Self::Turn => Sample::numbered(kind, sent_at, body),
        }
    }
}

/// One session of a party. The fields that only one direction needs lie at either end, and those of both between them.
#[repr(C, align(64))]
pub struct Flow {
    /// There is none until the party attaches, and none at its standby.
    pub uplink: Option<Uplink>,
    pub policer: Policer,
    pub leg: Leg,
    pub id: AccessId,
    pub access: Access,
    pub deadline: Deadline,
    /// Where the party is found without a lookup: its slot in the ICE agent, or the TURN server's worker.
    pub handle: u32,
    /// When the last packet for the party came, and how many have.
    pub last_packet: Instant,
    pub packets: u64,
    /// Only the edge of an admitted leg has one.
    pub meter: Option<DownlinkMeter>,
    /// The duplicate filter. It is kept while the party is sent video or copies, or if the way to it crosses a link.
    pub repeats: Option<Box<Repeats>>,
    /// The link to the party has no capacity for its video, except at the minimum rate.
    pub is_thinned: bool,
    /// This relay has no capacity for the party, so its video has lower priority.
    pub is_surplus: bool,
    /// Neither party of the call has its home at this site.
    pub is_guest: bool,
}

/// Measures the media that has crossed the overlay to a party's edge.
#[derive(Debug, Default)]
pub struct DownlinkMeter {
    pub meter: Meter,
    /// Some audio came only by fast reroute.
    pub is_rerouted: bool,
}

impl Flow {
    /// Where the ICE agent finds the party, if that is its access.
    pub fn in_agent(&self) -> ice::Handle {
        ice::Handle { leg: self.leg, slot: self.handle }
    }

    /// The other party's edge, if this one is attached and has found it.
    pub fn far_edge(&self) -> Option<wire::RelayId> {
        Some(self.uplink.as_ref()?.plan.as_ref()?.peer.edge)
    }

    /// Counts a packet for the party. Returns its class on the last hop, or `None` if it is a duplicate.
    pub(crate) fn admit_down(&mut self, now: Instant, packet: &Packet) -> Option<TrafficClass> {
        let Packet { header, sent_at, body, .. } = packet;
        (self.last_packet, self.packets) = (now, self.packets + 1);
        if let Some(down) = &mut self.meter {
            let made = self.deadline.sending_time(*sent_at);
            // A stock client's packets are dated only by their bound.
            let sent_at = if self.access == Access::Trunk { sent_at.at } else { made };
            let sample = self.access.sample(header.kind, made, body);
            let sample = sample.map(|sample| self.deadline.for_meter(Sample { sent_at, ..sample }));
            let is_new = sample.is_some_and(|sample| down.meter.note(now, sample));
            let is_rerouted = header.class == TrafficClass::AudioProtection || header.detours > 0;
            down.is_rerouted |= is_new && header.kind == Kind::Audio && is_rerouted;
        }
        // A copy of video that comes first takes its original's place, or the last mile would carry both.
        let class = if header.is_spare_video() { TrafficClass::Video } else { header.class };
        // A best-effort copy may yet be dropped, so it is not recorded as the packet's delivery.
        let counts = class != TrafficClass::BestEffort;
        if (header.kind == Kind::Video || header.kind == Kind::Audio && !counts)
            && self.access == Access::Trunk
        {
            self.repeats.get_or_insert_with(|| Repeats::until(now)).keep(now);
        }
        // The ICE agent has a filter of its own, and must see a packet again that it has lent.
        self.repeats.take_if(|it| it.is_idle(now) || self.access == Access::Ice);
        if header.kind.is_media() && self.repeats.as_mut().is_some_and(|it| it.is_repeat(body, counts)) {
            return None;
        }
        let is_demoted = (self.is_surplus || self.is_thinned) && class == TrafficClass::Video;
        Some(if is_demoted { class.protection() } else { class })
    }
}

/// The flows, by session and by leg.
#[derive(Default)]
pub struct Flows {
    /// Indexed by the session's [slot](AccessId::slot).
    slots: Vec<Option<Box<Flow>>>,
    /// The slot of the session that gets each leg's packets.
    receivers: Receivers,
    /// From when the relay had caught up with its last stall, until its next tick would be so late as to show another.
    /// At other times a packet may have waited for the relay, and says nothing of its last mile.
    pub on_time: Range<Instant>,
}

impl Flows {
    /// Adds the flow of a new session. It gets no packets until it is [opened](Self::open).
    pub fn insert(&mut self, id: AccessId, leg: Leg, access: Access, deadline: Deadline) {
        self.in_slot(id.slot()).map(|earlier| earlier.id).into_iter().for_each(|it| self.close(it));
        *id.place_in(&mut self.slots) = Some(Box::new(Flow {
            id,
            leg,
            access,
            deadline,
            handle: 0,
            policer: Policer::default(),
            uplink: None,
            last_packet: Instant(0),
            packets: 0,
            meter: None,
            repeats: None,
            is_thinned: false,
            is_surplus: false,
            is_guest: false,
        }));
    }

    /// Directs its leg's packets to a session, and returns the session that had them before.
    pub fn open(&mut self, now: Instant, id: AccessId, crosses_link: bool) -> Option<AccessId> {
        let leg = self.at(id)?.leg;
        // The earlier session has yet to log its meter.
        let (earlier, meter) = self.get_mut(&leg).map(|earlier| (earlier.id, earlier.meter.take())).unzip();
        let flow = self.at_mut(id)?;
        (flow.last_packet, flow.packets, flow.meter) = (now, 0, meter.flatten());
        (flow.is_thinned, flow.is_surplus) = (false, false);
        flow.repeats = crosses_link.then(|| Repeats::until(Instant::NEVER));
        earlier.into_iter().for_each(|it| self.close(it));
        self.receivers.insert(leg, id.slot());
        earlier
    }

    /// Stops directing packets to a session.
    pub fn close(&mut self, id: AccessId) {
        if let Some(&Flow { leg, .. }) = self.at(id) {
            self.receivers.remove(leg, id.slot());
        }
    }

    pub fn remove(&mut self, id: AccessId) -> Option<Flow> {
        self.close(id);
        self.slots.get_mut(id.slot())?.take_if(|flow| flow.id == id).map(|flow| *flow)
    }

    /// The flow of a session.
    pub fn at(&self, id: AccessId) -> Option<&Flow> {
        self.in_slot(id.slot()).filter(|flow| flow.id == id)
    }

    pub fn at_mut(&mut self, id: AccessId) -> Option<&mut Flow> {
        self.slots.get_mut(id.slot())?.as_deref_mut().filter(|flow| flow.id == id)
    }

    pub fn in_slot(&self, slot: usize) -> Option<&Flow> {
        self.slots.get(slot)?.as_deref()
    }

    pub fn is_guest(&self, slot: usize) -> bool {
        self.in_slot(slot).is_some_and(|flow| flow.is_guest)
    }

    /// Whether a session's party is reached in this way.
    pub fn has_access(&self, id: AccessId, access: Access) -> bool {
        self.at(id).is_some_and(|flow| flow.access == access)
    }

    /// The flow that gets the packets for `leg`.
    pub fn get(&self, leg: &Leg) -> Option<&Flow> {
        self.in_slot(self.slot_of(leg)?)
    }

    pub fn get_mut(&mut self, leg: &Leg) -> Option<&mut Flow> {
        let slot = self.slot_of(leg)?;
        self.slots[slot].as_deref_mut()
    }

    /// The session that gets the packets for `leg`.
    pub fn session_of(&self, leg: Leg) -> Option<AccessId> {
        self.get(&leg).map(|flow| flow.id)
    }

    /// Its slot.
    #[inline]
    pub fn slot_of(&self, leg: &Leg) -> Option<usize> {
        self.receivers.find(*leg, |slot| self.in_slot(slot).is_some_and(|flow| flow.leg == *leg))
    }

    /// The same without reading the flow, for prefetching. It is very seldom wrong.
    #[inline]
    pub fn likely_slot_of(&self, leg: &Leg) -> Option<usize> {
        self.receivers.find(*leg, |_| true)
    }

    /// Whether no party here can be sent packets.
    pub fn is_empty(&self) -> bool {
        self.receivers.is_empty()
    }

    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, slot: usize) -> Option<()> {
        let entry = self.slots.get(slot)?;
        let (pass, flow) = (pass.follow(entry)?, entry.as_deref()?);
        let pass =
            pass.follow_record(flow, offset_of!(Flow, id)..offset_of!(Flow, last_packet), size_of::<Flow>())?;
        pass.fetch(flow.repeats.as_deref().filter(|_| pass.sends())?);
        Some(())
    }
}
