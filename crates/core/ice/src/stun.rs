//! The STUN messages of ICE (RFC 8445, section 7) that an edge reads and writes.

use std::net::SocketAddr;

use stun_types::attribute::{
    AttributeType, AttributeWrite, ErrorCode, RawAttribute, Username, XorMappedAddress,
};
use stun_types::message::{
    BINDING, IntegrityAlgorithm, IntegrityKey, Message, MessageClass, MessageType, MessageWrite,
    MessageWriteExt, MessageWriteVec, ShortTermCredentials, TransactionId,
};
use wire::access::Reason;
use wire::{CallId, IceClaims, PublicKey};

use crate::message::OwnPassword;
use crate::path::Origin;

const PRIORITY: AttributeType = AttributeType::new(0x0024);
const USE_CANDIDATE: AttributeType = AttributeType::new(0x0025);
const ICE_CONTROLLED: AttributeType = AttributeType::new(0x8029);
const ICE_CONTROLLING: AttributeType = AttributeType::new(0x802a);

/// Only libwebrtc sends this, and it does so in every check.
const GOOG_NETWORK_INFO: AttributeType = AttributeType::new(0xc057);

/// A party whose own ufrag begins so has made its credential's password its own too. It is sent signed challenges, since
/// pion, libdatachannel and werift ignore any others. No credential's ufrag begins so, and so no relay answers one.
const SHARES_PASSWORD: &str = "meshline";

/// The same for a sidecar, which answers unsigned challenges too. To earlier relays it is a party like any other.
const SIDECAR: &str = "sidecar+";

/// The digest by which a party's own `ufrag` is known.
pub fn generation(ufrag: &str) -> u64 {
    ufrag.bytes().fold(0, |digest, byte| wire::mix(digest, byte.into()))
}

/// The call that `datagram` claims to be a check of, for a shell that must choose a lane. Nothing is verified.
pub fn call_of_check(datagram: &[u8]) -> Option<CallId> {
    let Incoming::Check(check) = Incoming::parse(datagram)? else { return None };
    Some(check.claims.leg.call)
}

/// What a party may send.
pub enum Incoming<'a> {
    Check(Check<'a>),
    /// What may be its answer to a challenge.
    Echo(Echo<'a>),
    Keepalive,
}

impl<'a> Incoming<'a> {
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let message = Message::from_bytes(datagram).ok().filter(|message| message.has_method(BINDING))?;
        match message.class() {
            MessageClass::Request => Check::parse(message).map(Self::Check),
            MessageClass::Error | MessageClass::Success => Some(Self::Echo(Echo(message))),
            MessageClass::Indication => Some(Self::Keepalive),
        }
    }
}

/// A response to a Binding request.
pub struct Echo<'a>(Message<'a>);

impl Echo<'_> {
    pub fn id(&self) -> TransactionId {
        self.0.transaction_id()
    }

    /// Whether it is from a party, and not from a STUN server whose address someone has forged. Such a server grants an
    /// unsigned request, which an ICE agent must reject. It may reject a signed one, but can't sign its response.
    pub fn is_from_party(&self, signer: Option<&ChallengeSigner>) -> bool {
        match signer {
            Some(signer) => self.0.validate_integrity_with_key(&signer.key).is_ok(),
            None => self.0.has_class(MessageClass::Error),
        }
    }
}

/// Writes challenges for a party whose password is known.
pub struct ChallengeSigner {
    /// The answer to a check that could pay only for a challenge. It is sent when the echo comes.
    pub owed_answer: Option<Vec<u8>>,
    /// The party is the controlled agent.
    is_controlled: bool,
    /// Its edge must nominate.
    pub awaits_nomination: bool,
    /// Challenges do that from now on.
    pub nominates: bool,
    /// The party answers no others.
    pub signs_all: bool,
    username: Username,
    key: IntegrityKey,
    /// That key is from the password that its page gave.
    is_own_key: bool,
}

impl ChallengeSigner {
    /// One for another address of the same socket.
    pub fn fresh(&self) -> Box<Self> {
        let (username, key) = (self.username.clone(), self.key.clone());
        Box::new(Self { owed_answer: None, nominates: false, username, key, ..*self })
    }

    /// What another relay needs to make one like it. Its key may be from the party's `own` password.
    pub fn signing(&self, own: Option<&OwnPassword>) -> party::Signing {
        let own_password = own.filter(|_| self.is_own_key).map(|it| it.password.clone());
        let (username, is_controlled) = (self.username.username().into(), self.is_controlled);
        party::Signing { username, own_password, is_controlled, signs_all: self.signs_all }
    }

    /// The inverse, for a party whose credential has this `key`.
    pub fn resume(signing: party::Signing, key: &Key) -> Option<Box<Self>> {
        let party::Signing { username, own_password, is_controlled, signs_all } = signing;
        Some(Box::new(Self {
            owed_answer: None,
            is_controlled,
            awaits_nomination: false,
            nominates: false,
            signs_all,
            username: Username::new(&username).ok()?,
            is_own_key: own_password.is_some(),
            key: own_password.map_or_else(|| key.integrity.clone(), |it| self::key(it).integrity),
        }))
    }

    /// A check in the role that the party has not. Unless it nominates, it is no longer than the party's own, so one
    /// of those pays for it.
    pub fn challenge(&self, id: TransactionId) -> Vec<u8> {
        let mut check = begin(MessageClass::Request, id);
        check.push_attribute_unchecked(&self.username);
        // Any tie-breaker will do but 0, which libjuice takes for none.
        let role = if self.is_controlled { ICE_CONTROLLING } else { ICE_CONTROLLED };
        check.push_attribute_unchecked(&RawAttribute::new(role, &1_u64.to_be_bytes()));
        if self.nominates {
            check.push_attribute_unchecked(&RawAttribute::new(USE_CANDIDATE, &[]));
        }
        check.push_attribute_unchecked(&RawAttribute::new(PRIORITY, &[110, 255, 255, 255]));
        check.add_message_integrity_with_key(&self.key, IntegrityAlgorithm::Sha1).expect("it is signed once");
        finish(check)
    }
}

/// A connectivity check, whose signature has not been verified.
pub struct Check<'a> {
    message: Message<'a>,
    pub claims: IceClaims,
    pub origin: Origin,
    /// Its ufrag is too short for an issuer's signature.
    pub is_short: bool,
    shares_password: bool,
    pub is_sidecar: bool,
}

impl<'a> Check<'a> {
    fn parse(message: Message<'a>) -> Option<Self> {
        let username: Username = message.attribute().ok()?;
        let (ours, theirs) = username.username().split_once(':')?;
        let priority = u32::from_be_bytes(*message.raw_attribute(PRIORITY)?.value.first_chunk()?);
        let is_short = ours.len() < IceClaims::LENGTH + IceClaims::SIGNATURE;
        Some(Self {
            claims: IceClaims::parse(ours)?,
            message,
            is_short,
            shares_password: theirs.starts_with(SHARES_PASSWORD),
            is_sidecar: theirs.starts_with(SIDECAR),
            origin: Origin { generation: generation(theirs), priority },
        })
    }

    /// Which of the `issuers` has signed its claims.
    pub fn signer<'k>(&self, issuers: impl IntoIterator<Item = &'k PublicKey>) -> Option<PublicKey> {
        self.claims.signer(self.message.attribute::<Username>().ok()?.username(), issuers)
    }

    pub fn is_signed_with(&self, key: &Key) -> bool {
        self.message.validate_integrity_with_key(&key.integrity).is_ok()
    }

    /// The signer of its challenges, if the party [shares](SHARES_PASSWORD) the credential's `key`, or has `given` its own.
    pub fn challenge_signer(&self, key: &Key, given: Option<&OwnPassword>) -> Option<Box<ChallengeSigner>> {
        let key = match given.filter(|it| it.generation == self.origin.generation) {
            _ if self.shares_password || self.is_sidecar => key.integrity.clone(),
            given => self::key(given?.password.clone()).integrity,
        };
        let username = self.message.attribute::<Username>().ok()?;
        let (ours, theirs) = username.username().split_once(':')?;
        let awaits_nomination =
            self.shares_password && !self.follows_media() && self.message.has_attribute(ICE_CONTROLLED);
        Some(Box::new(ChallengeSigner {
            owed_answer: None,
            is_controlled: awaits_nomination || self.follows_media(),
            awaits_nomination,
            nominates: false,
            signs_all: self.shares_password,
            username: Username::new(&format!("{theirs}:{ours}")).ok()?,
            key,
            is_own_key: !self.shares_password && !self.is_sidecar,
        }))
    }

    /// Whether the party sends to whichever edge last sent it media, as long as it is controlled and no pair is
    /// nominated. libwebrtc does. Other agents wait for a nomination, and then stay.
    pub fn follows_media(&self) -> bool {
        self.message.has_attribute(GOOG_NETWORK_INFO)
    }

    pub fn has_wrong_role(&self) -> bool {
        match self.follows_media() {
            true => self.message.has_attribute(ICE_CONTROLLING),
            false => self.message.has_attribute(ICE_CONTROLLED) && !self.shares_password,
        }
    }

    /// The answer to a check that came `from` there.
    ///
    /// A role conflict makes the party change role. One that follows media must be controlled. Any other must
    /// control and nominate, unless the edge knows its password and can do that. werift takes its role in SCTP from
    /// that in ICE, so its two ends must keep theirs.
    pub fn answer(&self, from: SocketAddr, key: &Key) -> Vec<u8> {
        if self.has_wrong_role() {
            return self.reject(ErrorCode::ROLE_CONFLICT, "", key);
        }
        let from = SocketAddr::new(from.ip().to_canonical(), from.port());
        self.respond(MessageClass::Success, &XorMappedAddress::new(from, self.message.transaction_id()), key)
    }

    /// The response that makes the party give up this candidate at once.
    pub fn refuse(&self, reason: Option<Reason>, key: &Key) -> Vec<u8> {
        let phrase = reason.map(|it| it.to_string()).unwrap_or_default();
        self.reject(ErrorCode::FORBIDDEN, &phrase, key)
    }

    fn reject(&self, code: u16, phrase: &str, key: &Key) -> Vec<u8> {
        self.respond(MessageClass::Error, &ErrorCode::new(code, phrase).expect("the code is in range"), key)
    }

    fn respond(&self, class: MessageClass, attribute: &dyn AttributeWrite, key: &Key) -> Vec<u8> {
        let mut response = begin(class, self.message.transaction_id());
        response.push_attribute_unchecked(attribute);
        response
            .add_message_integrity_with_key(&key.integrity, IntegrityAlgorithm::Sha1)
            .expect("it is signed once");
        finish(response)
    }
}

/// A party's password, and the key that is made from it.
#[derive(Clone)]
pub struct Key {
    pub password: String,
    integrity: IntegrityKey,
}

pub fn key(password: String) -> Key {
    Key { integrity: ShortTermCredentials::new(password.clone()).make_key(), password }
}

fn begin(class: MessageClass, id: TransactionId) -> MessageWriteVec {
    Message::builder(MessageType::from_class_method(class, BINDING), id, MessageWriteVec::new())
}

fn finish(mut message: MessageWriteVec) -> Vec<u8> {
    message.add_fingerprint().expect("it is finished once");
    message.finish()
}
