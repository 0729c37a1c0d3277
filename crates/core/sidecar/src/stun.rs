//! The STUN messages of a party's ICE (RFC 8445, section 7). The modelled browser uses them too.

use std::net::SocketAddr;

use stun_types::attribute::{AttributeType, ErrorCode, RawAttribute, Username, XorMappedAddress};
pub use stun_types::message::TransactionId;
use stun_types::message::{
    BINDING, IntegrityAlgorithm, IntegrityKey, Message, MessageClass, MessageType, MessageWrite,
    MessageWriteExt, MessageWriteVec, ShortTermCredentials,
};

const PRIORITY: AttributeType = AttributeType::new(0x0024);
const USE_CANDIDATE: AttributeType = AttributeType::new(0x0025);
const ICE_CONTROLLED: AttributeType = AttributeType::new(0x8029);
const ICE_CONTROLLING: AttributeType = AttributeType::new(0x802a);

/// libwebrtc's own attribute. An edge takes it to mean that the party sends to whichever candidate last sent it data.
const GOOG_NETWORK_INFO: AttributeType = AttributeType::new(0xc057);

/// What a check says of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It lets the other agent choose the pair.
    Controlled,
    /// It will choose.
    Controlling,
    /// It chooses this pair.
    Nominating,
}

/// An ICE password.
pub struct Key(IntegrityKey);

impl Key {
    /// The key that is made from `password`.
    pub fn new(password: &str) -> Self {
        Self(ShortTermCredentials::new(password.into()).make_key())
    }

    fn sign(&self, mut message: MessageWriteVec) -> Vec<u8> {
        message.add_message_integrity_with_key(&self.0, IntegrityAlgorithm::Sha1).expect("it is signed once");
        message.add_fingerprint().expect("it is finished once");
        message.finish()
    }
}

/// Writes the checks for one far agent, and reads its answers.
pub struct Signer {
    username: Username,
    key: Key,
    follows_media: bool,
}

/// A signed response to a check.
#[derive(Debug, PartialEq, Eq)]
pub enum Answer {
    /// The pair works.
    Success,
    /// The sender must take the other role.
    RoleConflict,
    /// Any other error, with its reason phrase.
    Refusal(String),
}

impl Signer {
    /// For the agent that has this `ufrag` and `password`. Together the ufrags must be under 512 bytes.
    pub fn new(ufrag: &str, password: &str, own_ufrag: &str) -> Self {
        let username = Username::new(&format!("{ufrag}:{own_ufrag}")).expect("a ufrag is short");
        Self { username, key: Key::new(password), follows_media: false }
    }

    /// Has its checks tell an edge that the party can be moved by a standby.
    pub fn following_media(self) -> Self {
        Self { follows_media: true, ..self }
    }

    /// A check. Its tie-breaker loses any role conflict, so the far agent never has to change its role.
    pub fn check(&self, id: TransactionId, role: Role) -> Vec<u8> {
        self.check_from(id, role, u32::from_be_bytes([0, 0, 30, 255]))
    }

    /// The same from a candidate that has this `priority`, of which it shows all but the type (RFC 8445, section 7.1.1).
    pub fn check_from(&self, id: TransactionId, role: Role, priority: u32) -> Vec<u8> {
        let mut check = begin(MessageClass::Request, id);
        check.push_attribute_unchecked(&self.username);
        let mut add = |kind, value: &[u8]| check.push_attribute_unchecked(&RawAttribute::new(kind, value));
        if self.follows_media {
            add(GOOG_NETWORK_INFO, &[0; 4]);
        }
        match role {
            Role::Controlled => add(ICE_CONTROLLED, &u64::MAX.to_be_bytes()),
            // libjuice takes 0 for none.
            _ => add(ICE_CONTROLLING, &1_u64.to_be_bytes()),
        }
        add(PRIORITY, &(110 << 24 | priority & 0xff_ffff).to_be_bytes());
        if role == Role::Nominating {
            add(USE_CANDIDATE, &[]);
        }
        self.key.sign(check)
    }

    /// The echo of a `challenge` that came `from` the far agent. One that is signed for another party gets none.
    pub fn echo(&self, challenge: &Binding, from: SocketAddr) -> Option<Vec<u8>> {
        match challenge.is_signed() {
            true => challenge.verify(&self.key).map(|_| challenge.answer(from, &self.key)),
            false => Some(challenge.echo()),
        }
    }

    /// What a `response` says, if the far agent has signed it.
    pub fn read(&self, Binding(response): &Binding) -> Option<Answer> {
        response.validate_integrity_with_key(&self.key.0).ok()?;
        if response.has_class(MessageClass::Success) {
            return Some(Answer::Success);
        }
        let error = response.attribute::<ErrorCode>().ok()?;
        Some(match error.code() {
            ErrorCode::ROLE_CONFLICT => Answer::RoleConflict,
            _ => Answer::Refusal(error.reason().into()),
        })
    }
}

/// A Binding request or response, not yet verified.
pub struct Binding<'a>(Message<'a>);

impl<'a> Binding<'a> {
    /// Nothing for any other datagram, an indication included.
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let message = Message::from_bytes(datagram).ok()?;
        (message.has_method(BINDING) && !message.has_class(MessageClass::Indication)).then_some(Self(message))
    }

    /// Its transaction.
    pub fn id(&self) -> TransactionId {
        self.0.transaction_id()
    }

    /// Whether it is a check or a challenge.
    pub fn is_request(&self) -> bool {
        self.0.has_class(MessageClass::Request)
    }

    /// Whether it is a request that names whose key has signed it.
    pub fn is_signed(&self) -> bool {
        self.0.attribute::<Username>().is_ok()
    }

    /// The role of its sender, if it is signed with `key`.
    pub fn verify(&self, key: &Key) -> Option<Role> {
        self.0.validate_integrity_with_key(&key.0).ok()?;
        Some(match [ICE_CONTROLLING, USE_CANDIDATE].map(|it| self.0.has_attribute(it)) {
            [true, true] => Role::Nominating,
            [true, false] => Role::Controlling,
            [false, _] => Role::Controlled,
        })
    }

    /// The success response to a check that came `from` there.
    pub fn answer(&self, from: SocketAddr, key: &Key) -> Vec<u8> {
        let mut response = begin(MessageClass::Success, self.id());
        response.push_attribute_unchecked(&XorMappedAddress::new(from, self.id()));
        key.sign(response)
    }

    /// The error that answers an edge's challenge. With no phrase and no fingerprint, it is no longer than that.
    pub fn echo(&self) -> Vec<u8> {
        self.bad_request("").finish()
    }

    /// The same as libwebrtc writes it.
    pub fn long_echo(&self) -> Vec<u8> {
        let mut error = self.bad_request("Bad Request");
        error.add_fingerprint().expect("it is finished once");
        error.finish()
    }

    fn bad_request(&self, phrase: &str) -> MessageWriteVec {
        let mut error = begin(MessageClass::Error, self.id());
        error
            .push_attribute_unchecked(&ErrorCode::new(ErrorCode::BAD_REQUEST, phrase).expect("a known code"));
        error
    }
}

fn begin(class: MessageClass, id: TransactionId) -> MessageWriteVec {
    Message::builder(MessageType::from_class_method(class, BINDING), id, MessageWriteVec::new())
}
