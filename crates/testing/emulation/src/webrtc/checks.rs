//! ICE as libwebrtc does it when no pair is ever nominated.

use std::net::SocketAddr;

use stun_types::attribute::{AttributeType, ErrorCode, RawAttribute, Username};
use stun_types::message::{
    BINDING, IntegrityAlgorithm, IntegrityKey, Message, MessageClass, MessageType, MessageWrite,
    MessageWriteExt, MessageWriteVec, ShortTermCredentials, TransactionId,
};
use wire::{IceCredential, Instant, Outbox, Span, mix};

/// The least time between two checks, once any candidate has answered.
pub const CHECK_SPACING: Span = Span::from_millis(480);

/// The same, before that.
const FIRST_SPACING: Span = Span::from_millis(48);

/// A candidate that answers is checked this often, and one that has not for the second span is forgotten.
const CHECK_INTERVAL: Span = Span::from_millis(2_500);
const FORGOTTEN: Span = Span::from_secs(15);

const PRIORITY: AttributeType = AttributeType::new(0x0024);
const ICE_CONTROLLED: AttributeType = AttributeType::new(0x8029);
const ICE_CONTROLLING: AttributeType = AttributeType::new(0x802a);
const GOOG_NETWORK_INFO: AttributeType = AttributeType::new(0xc057);

/// Writes a party's checks.
pub struct Signer {
    username: Username,
    key: IntegrityKey,
}

impl Signer {
    /// For the party whose own ufrag is drawn from `seed`.
    pub fn new(ice: &IceCredential, seed: u64) -> Self {
        let username =
            Username::new(&format!("{}:{:04x}", ice.ufrag, seed as u16)).expect("a ufrag is short");
        Self { username, key: ShortTermCredentials::new(ice.pwd.clone()).make_key() }
    }

    /// A check with the attributes that Chromium's have.
    pub fn check(&self, id: u64, is_controlling: bool) -> Vec<u8> {
        let mut check = begin(MessageClass::Request, u128::from(id).into());
        check.push_attribute_unchecked(&self.username);
        let role = if is_controlling { ICE_CONTROLLING } else { ICE_CONTROLLED };
        for (kind, value) in
            [(GOOG_NETWORK_INFO, &[0; 4][..]), (role, &[0; 8]), (PRIORITY, &[110, 0, 30, 255])]
        {
            check.push_attribute_unchecked(&RawAttribute::new(kind, value));
        }
        check.add_message_integrity_with_key(&self.key, IntegrityAlgorithm::Sha1).expect("it is signed once");
        finish(check)
    }
}

struct Candidate {
    address: SocketAddr,
    checked: Option<Instant>,
    /// When it last answered with success, or else when the checks began.
    answered: Instant,
    has_answered: bool,
    is_forgotten: bool,
    /// Counts up with each datagram that is not STUN, from any candidate.
    last_data: u64,
}

pub struct Checks {
    /// By priority.
    candidates: Vec<Candidate>,
    signer: Signer,
    is_controlling: bool,
    is_refused: bool,
    last_check: Option<Instant>,
    next_id: u64,
    data: u64,
}

impl Checks {
    pub fn new(now: Instant, ice: &IceCredential, is_offerer: bool, seed: u64) -> Self {
        let candidate = |line: &String| {
            let mut fields = line.split(' ').skip(4);
            let address = SocketAddr::new(fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            let is_udp = line.split(' ').nth(2) == Some("udp");
            let (checked, has_answered, is_forgotten) = (None, false, false);
            is_udp.then_some(Candidate {
                address,
                checked,
                answered: now,
                has_answered,
                is_forgotten,
                last_data: 0,
            })
        };
        Self {
            candidates: ice.candidates.iter().filter_map(candidate).collect(),
            signer: Signer::new(ice, seed),
            is_controlling: is_offerer,
            is_refused: false,
            last_check: None,
            next_id: seed,
            data: 0,
        }
    }

    pub fn candidate_at(&self, address: SocketAddr) -> Option<usize> {
        self.candidates.iter().position(|it| it.address == address && !it.is_forgotten)
    }

    pub fn address(&self, candidate: usize) -> SocketAddr {
        self.candidates[candidate].address
    }

    pub fn note_data(&mut self, candidate: usize) {
        self.data += 1;
        self.candidates[candidate].last_data = self.data;
    }

    /// Of those that answer, the last to send anything but STUN, or else the one of highest priority.
    pub fn selected(&self) -> Option<usize> {
        let writable =
            self.candidates.iter().enumerate().filter(|(_, it)| it.has_answered && !it.is_forgotten);
        writable.rev().max_by_key(|(_, it)| it.last_data).map(|(index, _)| index)
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub fn has_failed(&self) -> bool {
        self.candidates.iter().all(|candidate| candidate.is_forgotten)
    }

    pub fn handle_stun(&mut self, now: Instant, candidate: usize, datagram: &[u8], out: &mut Outbox) {
        let (Ok(message), candidate) = (Message::from_bytes(datagram), &mut self.candidates[candidate])
        else {
            return;
        };
        if message.has_class(MessageClass::Request) {
            // Nobody else knows this party's password, so no request can be signed with it.
            let mut error = begin(MessageClass::Error, message.transaction_id());
            error.push_attribute_unchecked(
                &ErrorCode::builder(ErrorCode::BAD_REQUEST).build().expect("a known code"),
            );
            return out.push(candidate.address, &finish(error));
        }
        if message.validate_integrity_with_key(&self.signer.key).is_err() {
            return;
        }
        match message.attribute::<ErrorCode>().map(|error| error.code()) {
            Err(_) => (candidate.answered, candidate.has_answered) = (now, true),
            Ok(ErrorCode::ROLE_CONFLICT) => (self.is_controlling, candidate.checked) = (false, None),
            Ok(_) => self.is_refused = true,
        }
    }

    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        let Some((index, _)) = self.next_check().filter(|&(_, due)| now >= due) else { return };
        self.candidates.iter_mut().for_each(|it| it.is_forgotten |= now >= it.answered + FORGOTTEN);
        let candidate = &mut self.candidates[index];
        if !candidate.is_forgotten {
            (candidate.checked, self.last_check, self.next_id) = (Some(now), Some(now), mix(self.next_id, 0));
            out.push(candidate.address, &self.signer.check(self.next_id, self.is_controlling));
        }
    }

    pub fn deadline(&self) -> Instant {
        self.next_check().map_or(Instant::NEVER, |(_, due)| due)
    }

    /// The candidate that has waited longest, and when its turn comes.
    fn next_check(&self) -> Option<(usize, Instant)> {
        let known = self.candidates.iter().enumerate().filter(|(_, it)| !it.is_forgotten);
        let (index, candidate) = known.min_by_key(|(_, it)| it.checked)?;
        let (spacing, interval) = if self.selected().is_some() {
            (CHECK_SPACING, CHECK_INTERVAL)
        } else {
            (FIRST_SPACING, Span::ZERO)
        };
        let after = |time: Option<Instant>, wait| time.map_or(Instant(0), |time| time + wait);
        Some((index, after(self.last_check, spacing).max(after(candidate.checked, interval))))
    }
}

fn begin(class: MessageClass, id: TransactionId) -> MessageWriteVec {
    Message::builder(MessageType::from_class_method(class, BINDING), id, MessageWriteVec::new())
}

fn finish(mut message: MessageWriteVec) -> Vec<u8> {
    message.add_fingerprint().expect("it is finished once");
    message.finish()
}
