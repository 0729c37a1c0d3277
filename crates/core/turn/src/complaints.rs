//! Why credentials are refused. A client gets only 401, and a backend that is set up wrongly is an operator's likeliest mistake.

use std::net::SocketAddr;

use wire::{Instant, Span};

/// Each kind is reported this often at most, since any stranger can cause one.
const INTERVAL: Span = Span::from_secs(60);

/// What was wrong with a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Complaint {
    /// No shared secret gives its password, or its name or realm is wrong.
    Wrong,
    /// Its time has passed.
    Expired,
    /// No issuer has signed its name.
    Unsigned,
}

impl Complaint {
    /// What to tell the operator.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Wrong => {
                "its name is malformed, or its password was not made with a secret of `turn.secret_files`"
            }
            Self::Expired => "it has expired: check its lifetime, and the backend's clock",
            Self::Unsigned => {
                "its name has no issuer's signature: have the backend sign it, or turn `turn.rules.signed_names` off"
            }
        }
    }
}

#[derive(Default)]
pub struct Complaints {
    /// By kind: the client of one that is to be reported, and when the next may be.
    kinds: [(Option<(SocketAddr, Complaint)>, Instant); 3],
}

impl Complaints {
    pub fn note(&mut self, now: Instant, client: SocketAddr, complaint: Complaint) {
        let kind = &mut self.kinds[complaint as usize];
        if now >= kind.1 {
            *kind = (Some((client, complaint)), now + INTERVAL);
        }
    }

    pub fn poll(&mut self) -> Option<(SocketAddr, Complaint)> {
        self.kinds.iter_mut().find_map(|it| it.0.take())
    }
}
