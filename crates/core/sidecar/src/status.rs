//! What the app and the operator are told.

use std::net::SocketAddr;

use serde::Serialize;
use wire::IceCredential;

/// How far a party has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "see `why`")]
pub enum State {
    NeedsServer,
    SeekingServer,
    SeekingEdge,
    Expired,
    Refused,
    Waiting,
    Admitted,
}

impl State {
    /// Every one.
    pub const ALL: [Self; 7] = [
        Self::NeedsServer,
        Self::SeekingServer,
        Self::SeekingEdge,
        Self::Expired,
        Self::Refused,
        Self::Waiting,
        Self::Admitted,
    ];

    /// Why a party in this state has no media.
    pub fn why(self) -> Option<&'static str> {
        Some(match self {
            Self::NeedsServer => "the server's ICE parameters have not been given",
            Self::SeekingServer => {
                "the server answers no check: it lacks the sidecar's `ice`, can't reach its candidate, or has closed the connection"
            }
            Self::SeekingEdge => {
                "no edge answers: UDP to them is blocked, they are down, or the credential is denied or of another fleet"
            }
            Self::Expired => "no edge answers, and the credential has expired: renew it",
            Self::Refused => "the overlay has refused the call: give a credential again to retry",
            Self::Waiting => "the other party has not joined",
            Self::Admitted => return None,
        })
    }
}

/// One party.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// What the server must be given, in place of the other party's ICE parameters.
    pub ice: IceCredential,
    /// How far it has got.
    pub state: State,
    /// See [`State::why`].
    pub why: Option<&'static str>,
    /// The edge's reason, if it is refused.
    pub refusal: Option<String>,
    /// The server's address.
    pub server: Option<SocketAddr>,
    /// Its edge's.
    pub edge: Option<SocketAddr>,
    /// How many other relays answer, and so could take over.
    pub standbys: usize,
    /// The packets that it has passed to the server.
    pub to_server: u64,
    /// And to the overlay.
    pub to_overlay: u64,
}

/// Totals over all parties.
#[derive(Clone, Copy, Debug, Default, Serialize, documented::DocumentedFields)]
pub struct Counters {
    /// Packets passed to the server.
    pub to_server: u64,
    /// Packets passed to an edge.
    pub to_overlay: u64,
    /// Packets dropped because they had waited too long at this host.
    pub late: u64,
    /// Packets dropped because they had been passed on before.
    pub repeats: u64,
    /// Packets dropped because the side that they were for was not connected.
    pub undeliverable: u64,
    /// Packets dropped because no edge would carry one so long.
    pub too_large: u64,
    /// Datagrams from an address that had not proved itself, or that were malformed.
    pub strays: u64,
    /// Changes of edge.
    pub moves: u64,
    /// Calls that the overlay refused.
    pub refused: u64,
    /// Parties removed because their server had gone.
    pub abandoned: u64,
}
