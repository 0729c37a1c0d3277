//! What a party must remember across a restart.

use serde::{Deserialize, Serialize};
use wire::access::{Refusal, Ticket};
use wire::reception::Packed;
use wire::{Credential, Leg};

use super::fragment::{Cursor, MessageFragment, MessageId, MessageStreamId};
use super::receiver::incoming::Progress;
use super::slot::{self, Slot};
use super::store_client::continuity::Versions;
use super::uptime::Uptime;
use crate::attachment::Hearsay;

/// All that a party needs to resume. It holds the text of unacknowledged messages, but no key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    format: Format,
    pub(crate) leg: Leg,
    pub(crate) ticket: Option<Ticket>,
    pub(crate) sent: Sent,
    pub(crate) received: Progress,
    /// The refusal that its goodbye carried, if it was not a hang-up.
    pub(crate) refusal: Option<Refusal>,
    /// The marks of the incarnations that have handed this state down, the latest last.
    pub(crate) lineage: Vec<MessageStreamId>,
    /// The last slot that was written in the last stream that one of them had, or 0.
    #[serde(with = "slot")]
    pub(crate) slot: Slot,
    /// Unused, and kept for its place.
    #[serde(default)]
    peer_origin: Option<u32>,
    /// If none of them has had a stream, the latest that is known to have begun before this state's messages were carried over.
    #[serde(default, with = "slot")]
    pub(crate) predecessor: Slot,
    /// If it began as the former version's: the last fragment that was dealt with in each of the other party's streams.
    #[serde(default)]
    pub(crate) former: Option<Vec<(u32, u64)>>,
    /// An edge has let one of the lineage in.
    #[serde(default)]
    pub(crate) was_let_in: bool,
    /// The writers of those of its messages that no incarnation has held since an edge let it in. None of them has left.
    #[serde(default)]
    pub(crate) outsiders: Vec<MessageStreamId>,
    /// What edges have told it of the fleet.
    #[serde(default)]
    pub(crate) hearsay: Hearsay,
    /// Its goodbye answered the other party's.
    #[serde(default)]
    pub(crate) is_answer: bool,
    /// Unused. Fields are known by their place, and some versions have written a flag here.
    #[serde(default)]
    reserved: bool,
    /// How far the lineage has seen its mailbox come.
    #[serde(default)]
    pub(crate) seen: Versions,
    /// What media the lineage has received, for the call's record.
    #[serde(default)]
    pub(crate) reception: Packed,
    /// It grows with each checkpoint that is saved, so that a record shows an earlier copy to be old.
    #[serde(default)]
    pub(crate) generation: u64,
    /// Its app has hung up, and no edge has let the party in since.
    #[serde(default)]
    pub(crate) has_hung_up_outside: bool,
    /// See [`super::farewell::Farewell::answered`].
    #[serde(default)]
    pub(crate) answered: MessageId,
    /// See [`super::closing::Goodbyes::unheard_hang_up`].
    #[serde(default)]
    pub(crate) unheard_hang_up: Option<u64>,
    /// Its unacknowledged messages were all written after this.
    #[serde(default)]
    pub(crate) written_since: Option<Uptime>,
}

/// A checkpoint of another format does not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Format {
    /// Its slots name their writers by tags alone.
    Lineage,
    WholeMarks,
    /// It may hold a gap, or a hang-up from outside. 0.2.0 would forget those.
    Farewells,
}

/// The sender's part of a [`Checkpoint`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// The numbers of the last messages that were written, acknowledged and delivered.
    pub written: u64,
    pub acked: u64,
    pub delivered: u64,
    /// The goodbye was written.
    pub closed: bool,
    /// See [`crate::ControlError::StaleState`].
    pub stale: bool,
    /// The latest receipt.
    pub receipt: Cursor,
    /// Those of the messages that are not acknowledged.
    pub fragments: Vec<MessageFragment>,
    /// The last message that the app was told is acknowledged. Those up to `acked` wait for a read of the record.
    pub told: u64,
    /// The messages after this one were written after resuming, and may be repeats. None of them has left.
    pub unproven: Option<u64>,
    /// The last message that was written, even if it was given up since.
    #[serde(default)]
    pub last: MessageId,
}

impl Checkpoint {
    /// The checkpoint of a party that has done nothing yet.
    pub(crate) fn blank(leg: Leg) -> Self {
        let (ticket, sent, received, refusal, lineage, slot, peer_origin, predecessor) = Default::default();
        Self {
            format: Format::Farewells,
            leg,
            ticket,
            sent,
            received,
            refusal,
            lineage,
            slot,
            peer_origin,
            predecessor,
            former: None,
            was_let_in: false,
            outsiders: Vec::new(),
            hearsay: Hearsay::default(),
            is_answer: false,
            reserved: false,
            seen: Versions::default(),
            reception: Packed::default(),
            generation: 0,
            has_hung_up_outside: false,
            answered: MessageId::default(),
            unheard_hang_up: None,
            written_since: None,
        }
    }

    /// Whether it was made by the party that `credential` is for. No other can resume from it.
    pub fn belongs_to(&self, credential: &Credential) -> bool {
        self.leg == crate::leg_of(credential)
    }

    /// Whether the incarnation with this `mark` wrote it, or handed it down.
    pub fn is_from(&self, mark: MessageStreamId) -> bool {
        self.lineage.contains(&mark)
    }

    /// How many messages the party had sent. The app sends later ones again. If this is an old copy, and they
    /// had left after all, it gets [`crate::ControlError::StaleState`] and they do not leave again.
    pub fn sent(&self) -> u64 {
        self.sent.written
    }

    /// How many of those it knew to be acknowledged. The rest will be, as events.
    #[expect(clippy::misnamed_getters, reason = "the app knows only of what it was told")]
    pub fn acked(&self) -> u64 {
        self.sent.told
    }

    /// The number of the last message that it had dealt with.
    pub fn received(&self) -> u64 {
        self.received.cursor.last.1
    }

    /// The same, among the messages that one incarnation of the other party wrote.
    pub fn received_in(&self, stream: MessageStreamId) -> u64 {
        self.received.last_by(stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_released_versions_refuse_a_checkpoint_of_this_one() {
        #[derive(Debug, PartialEq, Deserialize)]
        enum ReleasedFormat {
            Lineage,
            WholeMarks,
        }
        #[derive(Debug, PartialEq, Deserialize)]
        struct Released {
            format: ReleasedFormat,
        }
        let read = |it: &Checkpoint| wire::decode::<Released>(&wire::encode(it)).ok();
        let blank = Checkpoint::blank(Leg { call: wire::CallId(7), party: wire::Party::A });
        assert_eq!((read(&blank), Checkpoint::decode_former(&wire::encode(&blank))), (None, None));
        assert!(read(&Checkpoint { format: Format::WholeMarks, ..blank }).is_some());
    }

    /// A field that is removed or moved makes other versions refuse the file.
    #[test]
    fn a_checkpoint_that_ends_with_the_flag_of_an_earlier_version_is_read() {
        #[derive(Serialize)]
        struct Earlier {
            format: Format,
            leg: Leg,
            ticket: Option<()>,
            sent: Sent,
            received: Progress,
            refusal: Option<()>,
            lineage: Vec<()>,
            slot: Slot,
            peer_origin: Option<()>,
            predecessor: Slot,
            former: Option<()>,
            was_let_in: bool,
            outsiders: Vec<()>,
            hearsay: Hearsay,
            is_answer: bool,
            is_unsettled: bool,
        }
        let leg = Leg { call: wire::CallId(7), party: wire::Party::A };
        let Checkpoint { format, sent, received, hearsay, .. } = Checkpoint::blank(leg);
        let (ticket, refusal, lineage, slot, peer_origin, predecessor, former, was_let_in, outsiders) =
            Default::default();
        let earlier = Earlier {
            format,
            leg,
            ticket,
            sent,
            received,
            refusal,
            lineage,
            slot,
            peer_origin,
            predecessor,
            former,
            was_let_in,
            outsiders,
            hearsay,
            is_answer: true,
            is_unsettled: true,
        };
        let read = wire::decode::<Checkpoint>(&wire::encode(&earlier));
        assert_eq!(read, Ok(Checkpoint { is_answer: true, reserved: true, ..Checkpoint::blank(leg) }));
    }
}
