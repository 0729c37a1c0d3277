//! Why a relay does not serve a party. A stock client can seldom be told, so `meshline trace` shows it.

use crate::access::Reason;

/// Something that keeps a party's media from flowing. Each also has a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the texts say it")]
pub enum Trouble {
    #[error("it was refused ({0})")]
    Refused(Reason),
    #[error("a check's password does not go with its ufrag: use both from the party's own credential")]
    WrongPassword,
    #[error("its ufrag has no signature of a listed issuer")]
    Unsigned,
    #[error("its credential has the port of another lane: mint it from the present directory")]
    WrongLane,
    #[error("another call uses its address and port: give each party its own socket, or use the sidecar")]
    SharedAddress,
    #[error(
        "it sends checks, but answers no challenge: pion, libdatachannel and werift need the extra step of docs/use/webrtc.md, \
         or the sidecar"
    )]
    NoEcho,
    #[error("its packets are dropped, since it has not lately proved that its address is its own")]
    WithoutConsent,
    #[error("it sends packets of over 1,500 bytes")]
    TooLarge,
    #[error("all packets for it are too old to deliver")]
    Late,
    #[error("this relay was starting or cut off, and so sent it to another")]
    CutOff,
    #[error("its user has too many TURN allocations or calls")]
    OverQuota,
}

impl Trouble {
    /// The reason in a call's history, if this refuses a party whose credential is authentic.
    pub fn refusal(self) -> Option<&'static str> {
        match self {
            Self::Refused(reason) => Some(reason.name()),
            Self::WrongLane => Some("wrong-lane"),
            Self::CutOff => Some("cut-off"),
            Self::OverQuota => Some("quota"),
            _ => None,
        }
    }
}
