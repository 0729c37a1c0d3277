//! What the parties of a call ask of their cell, as it was counted at the proxies of real pages and of the library.
//!
//! The caller sends an invitation and rings for 8 s. The callee answers, they exchange more messages directly, and hang up.

use std::iter::repeat_n;

use wire::mail::{CLOSING, Claim, FIRST_NUMBER, MessageFragment, OPEN, RECORD, SUMMARY};
use wire::{CallId, Leg, Party, mix};

use self::Step::{Fetch, Piece, Record};

/// Four calls in five are between pages, and one in five is not answered.
const ONE_IN: u64 = 5;

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Fetch,
    /// Writes the next version of the party's record.
    Record,
    /// Stores the next fragment of the invitation.
    Piece,
}

/// All that a call does, which follows from its identifier.
#[derive(Clone, Copy)]
pub struct Script {
    pub call: CallId,
    /// The size of its invitation.
    pub bytes: usize,
}

fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    (0..).flat_map(|word| mix(seed, word).to_le_bytes()).take(bytes).collect()
}

impl Script {
    fn is_of_pages(self) -> bool {
        !mix(self.call.0, 102).is_multiple_of(ONE_IN)
    }

    pub fn is_missed(self) -> bool {
        mix(self.call.0, 103).is_multiple_of(ONE_IN)
    }

    /// The bytes of a message in one fragment, those that its header and seal add, and the size of a record.
    fn sizes(self) -> [usize; 3] {
        if self.is_of_pages() { [690, 240, 280] } else { [1_100, 35, 110] }
    }

    /// How many fragments the invitation has.
    pub fn pieces(self) -> u64 {
        self.bytes.div_ceil(self.sizes()[0]) as u64
    }

    /// The number of the first. A page's log begins with a summary.
    pub fn first_number(self) -> u64 {
        if self.is_of_pages() { 2 } else { FIRST_NUMBER }
    }

    /// What the caller does until the callee joins.
    pub fn ringing(self) -> Vec<Step> {
        let pieces = repeat_n(Piece, self.pieces() as usize);
        let rest: &[_] = if self.is_of_pages() { &[Fetch, Record, Fetch, Fetch, Fetch] } else { &[Fetch; 6] };
        [Fetch, Record].into_iter().chain(pieces).chain(rest.iter().copied()).collect()
    }

    /// What a `party` does from then on. It sends five more messages on average: one party in 16 sends 20.
    pub fn talking(self, party: Party) -> Vec<Step> {
        let messages = if mix(self.call.0, 100 + party as u64).is_multiple_of(16) { 20 } else { 4 };
        let (joining, message): (&[_], &[_]) = match (self.is_of_pages(), party) {
            (_, Party::A) if self.is_missed() => return vec![Record, Fetch, Fetch],
            (_, Party::B) if self.is_missed() => return Vec::new(),
            (true, Party::A) => (&[Fetch, Record], &[Record, Fetch]),
            (true, Party::B) => (&[Fetch, Record, Fetch, Record, Record, Record, Fetch], &[Record, Fetch]),
            (false, Party::A) => (&[Fetch, Record], &[Fetch]),
            (false, Party::B) => (&[Fetch, Record, Record, Record, Fetch], &[Fetch]),
        };
        [joining, &message.repeat(messages), &[Record, Fetch]].concat()
    }

    /// How often a `party` writes its record.
    pub fn records(self, party: Party) -> u64 {
        let ringing = if party == Party::A { self.ringing() } else { Vec::new() };
        ringing.into_iter().chain(self.talking(party)).filter(|&it| it == Record).count() as u64
    }

    /// The version of a party's record after so many `writes`. A page's fragments count too.
    pub fn version(self, party: Party, writes: u64) -> u64 {
        writes + if self.is_of_pages() && party == Party::A && writes > 1 { self.pieces() } else { 0 }
    }

    fn claim(self, party: Party, after: u64) -> Claim {
        Claim::new(mix(self.call.0, 104 + party as u64) as u32, after)
    }

    /// The body of a party's record with this `version`.
    pub fn record_body(self, party: Party, version: u64) -> Vec<u8> {
        let mut body = noise(mix(self.call.0, 2 * version + party as u64), self.sizes()[2]);
        let is_last = version == self.version(party, self.records(party));
        body[0] = if self.is_of_pages() { SUMMARY } else { [OPEN, CLOSING][usize::from(is_last)] };
        body
    }

    /// The put that is a party's `nth` write of its record.
    pub fn record(self, party: Party, nth: u64) -> (MessageFragment, Claim) {
        let version = self.version(party, nth);
        let last_piece = if party == Party::B { self.first_number() + self.pieces() - 1 } else { 0 };
        let collected =
            if nth == self.records(party) { last_piece + u64::from(self.is_of_pages()) } else { 0 };
        let body = self.record_body(party, version);
        (MessageFragment { number: RECORD, body }, Claim { collected, ..self.claim(party, version - 1) })
    }

    /// The put of the invitation's fragment at this `place`.
    pub fn piece(self, place: u64) -> (MessageFragment, Claim) {
        let ([most, added, _], number) = (self.sizes(), self.first_number() + place);
        let body = noise(mix(self.call.0, number), most.min(self.bytes - place as usize * most) + added);
        (
            MessageFragment { number, body },
            self.claim(Party::A, if self.is_of_pages() { number - 1 } else { 0 }),
        )
    }

    pub fn leg(self, party: Party) -> Leg {
        Leg { call: self.call, party }
    }
}
