//! How each signal is delivered: to which of the recipient's lanes, and in which traffic class.
//!
//! No match here has a catch-all arm, so a new signal does not compile until both are chosen for it.

#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use std::ops::RangeInclusive;

use ice::Message;
use routing::Requester;
use wire::{Leg, TrafficClass};

use super::{Audit, Envelope, Local, Signal};

/// The lanes that a signal is for.
enum Audience {
    /// The one that carries this leg's call.
    Call(Leg),
    /// Those that share calls with the author.
    Facing,
    /// The first of those.
    FirstFacing,
    /// The first lane, which keeps link state and reservation tables.
    First,
    All,
    /// All if the author is a first lane, which speaks for its relay. Otherwise those that share calls with it.
    AllOrFacing,
}

impl Envelope {
    /// Which of the recipient's lanes it is for: those that have any of these keys. It may arrive at any lane.
    pub fn audience(&self) -> RangeInclusive<u16> {
        let only = |key| key..=key;
        match self.signal.audience() {
            Audience::Call(leg) => only(leg.call.lane_key()),
            Audience::Facing => self.lane.keys(),
            Audience::FirstFacing => only(*self.lane.keys().start()),
            Audience::First => only(0),
            Audience::AllOrFacing if !self.lane.is_first() => self.lane.keys(),
            Audience::All | Audience::AllOrFacing => 0..=u16::MAX,
        }
    }
}

impl Signal {
    fn audience(&self) -> Audience {
        match self {
            Self::Answer { request, .. } => Audience::Call(request.leg),
            Self::LegState(state) | Self::Seek(state) | Self::Introduce(state) => Audience::Call(state.leg),
            Self::Mail { leg, .. }
            | Self::MailReply { leg, .. }
            | Self::Note { leg, .. }
            | Self::UnknownToken { leg, .. }
            | Self::Vouch { leg, .. } => Audience::Call(*leg),
            Self::Leaving | Self::Load(_) | Self::StruckOff => Audience::Facing,
            Self::Turn { .. } => Audience::FirstFacing,
            Self::SignedLsa { .. }
            | Self::Outdated { .. }
            | Self::ReservationRequest(_)
            | Self::Withdraw(_)
            | Self::Refresh(_)
            | Self::Directory(_)
            | Self::LegEnded(_)
            | Self::Lease(_)
            | Self::Voters(_) => Audience::First,
            Self::Local(local) => local.audience(),
            Self::Audit(audit) => audit.audience(),
            Self::Ice(message) => audience_of_ice(message),
        }
    }

    /// Its traffic class. Mailbox traffic, pages' notes, the directory and call records have no reservation, so they are
    /// best effort. So is all that a call causes before it is admitted, since any number of calls may be placed.
    pub fn class(&self) -> TrafficClass {
        let is_assured = match self {
            Self::Mail { .. }
            | Self::MailReply { .. }
            | Self::Note { .. }
            | Self::Directory(_)
            | Self::UnknownToken { .. }
            | Self::Vouch { .. }
            | Self::LegEnded(_) => false,
            Self::LegState(state) | Self::Seek(state) | Self::Introduce(state) => state.is_admitted(),
            Self::ReservationRequest(request) | Self::Answer { request, .. } | Self::Withdraw(request) => {
                request.requester != Requester::New
            }
            Self::Leaving
            | Self::Local(_)
            | Self::SignedLsa { .. }
            | Self::Outdated { .. }
            | Self::Refresh(_)
            | Self::Load(_)
            | Self::StruckOff
            | Self::Lease(_)
            | Self::Voters(_) => true,
            // A party's own messages within its allowance have this class too.
            Self::Turn { is_assured: true, .. } => return TrafficClass::AudioProtection,
            Self::Turn { is_assured: false, .. } => false,
            Self::Audit(audit) => audit.is_assured(),
            Self::Ice(message) => is_ice_assured(message),
        };
        if is_assured { TrafficClass::Control } else { TrafficClass::BestEffort }
    }
}

impl Local {
    fn audience(&self) -> Audience {
        match self {
            Self::Look(_)
            | Self::Lost(_)
            | Self::Bandwidth(..)
            | Self::Crowded
            | Self::Incumbent
            | Self::Unfit
            | Self::Restarted(_)
            | Self::Verdict { .. } => Audience::All,
            Self::Suspects { .. } => Audience::AllOrFacing,
            Self::Readings(_)
            | Self::Deltas(_)
            | Self::Digest(_)
            | Self::Lsa(_)
            | Self::Tight(_)
            | Self::Inherited { .. }
            | Self::Warm
            | Self::Limit(..)
            | Self::Holds(_)
            | Self::Heeded
            | Self::Watch(_)
            | Self::OnDuty { .. }
            | Self::ShedsTransit(_) => Audience::First,
        }
    }
}

impl Audit {
    fn audience(&self) -> Audience {
        match self {
            Self::Revoke(_, leg)
            | Self::Missing(leg)
            | Self::Found(leg)
            | Self::Resumed { leg, .. }
            | Self::Released(leg, _)
            | Self::Lowered { leg, .. }
            | Self::Forgotten { leg, .. }
            | Self::Restarted(leg)
            | Self::Ended { leg, .. }
            | Self::WantsRoom(leg, _)
            | Self::HasRoom(leg)
            | Self::Kept { leg, .. }
            | Self::EndNoted { leg, .. }
            | Self::Twins(leg, _) => Audience::Call(*leg),
            Self::Overbooked(_) | Self::Clock(_) => Audience::All,
            Self::Leading { .. } | Self::Rival { .. } | Self::Holdings(..) => Audience::First,
        }
    }

    fn is_assured(&self) -> bool {
        match self {
            Self::Leading { .. }
            | Self::Rival { .. }
            | Self::Overbooked(_)
            | Self::Holdings(..)
            | Self::Revoke(..)
            | Self::WantsRoom(..)
            | Self::HasRoom(_) => true,
            Self::Missing(_)
            | Self::Found(_)
            | Self::Resumed { .. }
            | Self::Released(..)
            | Self::Lowered { .. }
            | Self::Forgotten { .. }
            | Self::Clock(_)
            | Self::Restarted(_)
            | Self::Ended { .. }
            | Self::Kept { .. }
            | Self::EndNoted { .. }
            | Self::Twins(..) => false,
        }
    }
}

fn audience_of_ice(message: &Message) -> Audience {
    match message {
        Message::Offer { leg, .. }
        | Message::Lead { leg, .. }
        | Message::UnknownPassword { leg, .. }
        | Message::Password { leg, .. }
        | Message::Absent { leg, .. }
        | Message::Floor { leg, .. }
        | Message::Moved { leg, .. }
        | Message::Streams { leg, .. }
        | Message::AudioClock { leg, .. } => Audience::Call(*leg),
        Message::Ping(_) => Audience::FirstFacing,
        Message::Pong(_)
        | Message::CatchingUp
        | Message::Drawn
        | Message::Missed { .. }
        | Message::Unheard { .. }
        | Message::Waive { .. }
        | Message::WaivedInPart { .. }
        | Message::Waived { .. } => Audience::Facing,
    }
}

fn is_ice_assured(message: &Message) -> bool {
    match message {
        Message::UnknownPassword { .. } | Message::Streams { .. } => false,
        Message::Offer { .. }
        | Message::Lead { .. }
        | Message::Ping(_)
        | Message::Pong(_)
        | Message::Password { .. }
        | Message::Absent { .. }
        | Message::Floor { .. }
        | Message::Missed { .. }
        | Message::Unheard { .. }
        | Message::Moved { .. }
        | Message::Waive { .. }
        | Message::Waived { .. }
        | Message::WaivedInPart { .. }
        | Message::CatchingUp
        | Message::Drawn
        | Message::AudioClock { .. } => true,
    }
}
