//! What a sidecar keeps so that, after a restart, neither its server nor its edges see a change.

use std::net::SocketAddr;

use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};
use wire::IceCredential;

use crate::ServerIce;

/// A pair of ports, and its party unless that was removed. It holds passwords.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// The port of each [`crate::Side`].
    pub ports: [u16; 2],
    pub(crate) party: Option<SavedParty>,
}

impl Saved {
    /// Ports that have no party, and that a server may still send to.
    pub fn in_quarantine(ports: [u16; 2]) -> Self {
        Self { ports, party: None }
    }

    /// Whether they are in use.
    pub fn has_party(&self) -> bool {
        self.party.is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedParty {
    pub name: String,
    pub credential: IceCredential,
    /// The sidecar's own ICE parameters, before the `generation` is appended.
    pub ufrag: String,
    pub pwd: String,
    pub generation: u32,
    pub server: Option<ServerIce>,
    pub learned: Learned,
}

/// What a party has found out. A server or an edge that sends no checks would not show it again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Learned {
    /// Where its media last went, on each side.
    pub server: Option<SocketAddr>,
    pub edge: Option<SocketAddr>,
    pub server_controls: bool,
    pub is_admitted: bool,
    /// The other party was denied, and the app has given no credential since.
    pub is_denied: bool,
    /// How often the app has given a credential after a refusal.
    pub redials: u32,
}

impl SavedParty {
    pub fn new(name: &str, credential: IceCredential, random: &mut impl Rng) -> Self {
        // 47 and 142 bits, where RFC 8445 asks for 24 and 128.
        let [ufrag, pwd] = [8, 24].map(|length| Alphanumeric.sample_string(random, length));
        let (generation, server, learned) = Default::default();
        Self { name: name.into(), credential, ufrag, pwd, generation, server, learned }
    }

    /// The ufrag that edges see. A refusal is of one dial, which that names.
    pub fn dial(&self) -> String {
        match self.learned.redials {
            0 => self.ufrag.clone(),
            redials => format!("{}+{redials}", self.ufrag),
        }
    }

    /// The ufrag and the password that the server is given.
    pub fn own_parameters(&self) -> [String; 2] {
        [&self.ufrag, &self.pwd].map(|it| format!("{it}{}", self.generation))
    }
}
