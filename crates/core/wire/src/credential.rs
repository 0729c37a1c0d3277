//! What the app's backend gives each party: a token for the relays, and a secret that they never see.

use std::net::{Ipv6Addr, SocketAddr};

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};

use crate::{
    CallId, CellId, Directory, IceClaims, IceCredential, IceKey, Leg, Member, Party, PublicKey, RelayId,
    Secret, SiteId, VideoRate, mix,
};

/// How many edges a credential names at the home site, and then at each of its nearest neighbours.
pub(crate) const EDGES_BY_SITE: [usize; 3] = [EDGES_AT_HOME, 2, 1];

/// How many relays of its home site a credential names: those that weigh most for the call.
pub const EDGES_AT_HOME: usize = 4;

/// The longest token, so that a caller's hello with its cookie fits [`crate::BASE_DATAGRAM`]. A handshake is never
/// split: an edge would have to keep halves for anyone. This leaves about 600 bytes for a call's name.
pub const MAX_TOKEN: usize = 1_100;

/// The body of a token (a JWT, signed with EdDSA).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The app's name for the call, never used for another.
    pub call: String,
    /// Which end the holder is.
    pub party: Party,
    /// The most video that the holder may send, or 0 for audio only. The other party's may differ.
    pub video_kbps: VideoRate,
    /// Until when the holder may join, in seconds since 1970.
    pub exp: u64,
    /// The holder's home site.
    pub home: SiteId,
    /// The other party's.
    pub peer_home: SiteId,
    /// The cell that stores the call's control messages. It is named, so that new cells strand nothing.
    pub cell: Option<CellId>,
}

/// Why a token was not honoured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the token is malformed, or was not signed by an issuer in the directory")]
pub struct TokenError;

impl Claims {
    /// Calls whose names start so are the fleet's own, between TURN allocations. Only
    /// [`Issuer::of_fleet`] may sign for them, and it may sign for no others.
    pub const FLEET_CALLS: &str = "meshline-turn/";

    /// The claims of a token that one of `issuers` signed. Expiry is left to the reader, who has a clock.
    pub fn verify(token: &[u8], issuers: &[PublicKey]) -> Result<Self, TokenError> {
        let mut validation = Validation::new(Algorithm::EdDSA);
        validation.validate_exp = false;
        let read =
            |key: &PublicKey| jsonwebtoken::decode(token, &DecodingKey::from_ed_der(&key.0), &validation);
        issuers.iter().find_map(|key| read(key).ok()).map(|token| token.claims).ok_or(TokenError)
    }

    /// What a token says, unverified: for its holder, who has no issuer's key and no reason to doubt it.
    pub fn peek(token: &str) -> Result<Self, TokenError> {
        jsonwebtoken::dangerous::insecure_decode(token).map(|token| token.claims).map_err(|_| TokenError)
    }

    /// The leg that the holder may join.
    pub fn leg(&self) -> Leg {
        Leg { call: CallId::named(&self.call), party: self.party }
    }
}

/// All that one party needs to join one call. It is kept as JSON.
///
/// Readers ignore keys that they don't know, so that fields can be added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// The call's name, as in the token.
    pub call: String,
    /// The party, as in the token.
    pub party: Party,
    /// The signed [`Claims`].
    pub token: String,
    /// The same for both parties, and known to nobody else but the app.
    pub secret: Secret,
    /// The edges to try, best first: those of the home site, then those of its neighbours.
    pub edges: Vec<EdgeHint>,
    /// The same edges and claims, for a stock WebRTC client.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ice: Option<IceCredential>,
}

impl Credential {
    /// This credential with the `ice` part that goes with its token and its edges.
    pub fn with_ice(self, key: &IceKey) -> Self {
        let ice =
            Claims::peek(&self.token).ok().map(|claims| key.mint(&IceClaims::from(&claims), &self.edges));
        Self { ice, ..self }
    }
}

/// A relay that a caller may attach to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeHint {
    /// Its name, such as `london/2`.
    pub name: String,
    /// Its identifier.
    pub id: RelayId,
    /// The address of the lane that carries this call.
    pub address: SocketAddr,
    /// A second address, with the same ports.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ipv6: Option<Ipv6Addr>,
    /// Where, at either address, it takes clients over TCP.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tcp_port: Option<u16>,
    /// Its key for handshakes.
    pub key: PublicKey,
    /// The URL of its WebSocket, for a web page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub web: Option<String>,
}

impl EdgeHint {
    /// How `call` reaches the relay `id`, if the directory lists it.
    pub fn new(directory: &Directory, id: RelayId, call: CallId) -> Option<Self> {
        let member = directory.member(id)?;
        let port = member.address.port() + u16::from(call.lane(directory.lanes));
        let address = SocketAddr::new(member.address.ip(), port);
        let Member { ipv6, tcp_port, exchange_key: key, .. } = *member;
        Some(Self {
            name: directory.relay_name(id),
            id,
            address,
            ipv6,
            tcp_port,
            key,
            web: member.web.clone(),
        })
    }

    /// Its addresses for UDP, IPv6 first.
    pub fn udp(&self) -> impl Iterator<Item = SocketAddr> {
        self.ipv6.map(|ip| (ip, self.address.port()).into()).into_iter().chain([self.address])
    }

    /// Its addresses for TCP, IPv6 first.
    pub fn tcp(&self) -> impl Iterator<Item = SocketAddr> {
        self.udp().filter_map(|address| Some((address.ip(), self.tcp_port?).into()))
    }
}

/// A call to be placed.
#[derive(Clone, Debug)]
pub struct Invitation {
    /// Its name.
    pub call: String,
    /// The most video that parties A and B may send.
    pub video: [VideoRate; 2],
    /// The home sites of parties A and B.
    pub homes: [SiteId; 2],
    /// Until when the parties may join, in seconds since 1970.
    pub expires: u64,
    /// Its secret, freshly drawn.
    pub secret: Secret,
}

/// The backend's signing key.
#[derive(Clone)]
pub struct Issuer {
    key: EncodingKey,
    public: PublicKey,
}

impl Issuer {
    /// The issuer whose Ed25519 seed is `secret`.
    pub fn new(secret: &Secret) -> Self {
        let signer = secret.signer();
        let der = signer.to_pkcs8v1().expect("a key can be written out");
        Self { key: EncodingKey::from_ed_der(der.as_ref()), public: PublicKey::of_signer(&signer) }
    }

    /// The issuer that relays are to each other. It is listed nowhere: each works it out.
    pub fn of_fleet(fleet_secret: &Secret) -> Self {
        Self::new(&fleet_secret.derive(b"meshline issuer"))
    }

    /// The key to list in the directory.
    pub fn public_key(&self) -> PublicKey {
        self.public
    }

    /// The token for `claims`.
    pub fn sign(&self, claims: &Claims) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &self.key)
            .expect("claims are plain data")
    }

    /// The credentials of parties A and B.
    pub fn mint(&self, directory: &Directory, invitation: &Invitation) -> [Credential; 2] {
        let Invitation { ref call, video, homes, expires, secret } = *invitation;
        let id = CallId::named(call);
        let cell = directory.cells.keys().copied().max_by_key(|cell| mix(id.0, cell.0.into()));
        [Party::A, Party::B].map(|party| {
            let (home, peer_home) = (homes[party as usize], homes[party.other() as usize]);
            let video_kbps = video[party as usize];
            let claims =
                Claims { call: call.clone(), party, video_kbps, exp: expires, home, peer_home, cell };
            let edges =
                directory.edges_for(home, id).filter_map(|edge| EdgeHint::new(directory, edge, id)).collect();
            Credential { call: call.clone(), party, token: self.sign(&claims), secret, edges, ice: None }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_credential_may_have_keys_that_its_reader_does_not_know() {
        let (name, id) = ("london/0".into(), RelayId { site: SiteId(0), index: 0 });
        let key = Issuer::new(&Secret([1; 32])).public_key();
        let edges = vec![EdgeHint {
            name,
            id,
            address: ([127, 0, 0, 1], 7000).into(),
            ipv6: None,
            tcp_port: None,
            key,
            web: None,
        }];
        let secret = Secret([2; 32]);
        let credential =
            Credential { call: "c".into(), party: Party::A, token: "t".into(), secret, edges, ice: None };
        let mut json = serde_json::to_value(&credential).unwrap();
        json["added_later"] = 1.into();
        json["edges"][0]["added_later"] = 2.into();
        assert_eq!(serde_json::from_value::<Credential>(json).unwrap(), credential);
    }

    #[test]
    fn only_a_listed_issuers_untouched_token_is_honoured() {
        let (ours, theirs) = (Issuer::new(&Secret([1; 32])), Issuer::new(&Secret([2; 32])));
        let (home, video_kbps) = (SiteId(1), VideoRate::NONE);
        let claims = Claims {
            call: "c".into(),
            party: Party::B,
            video_kbps,
            exp: 9,
            home,
            peer_home: home,
            cell: None,
        };
        let token = ours.sign(&claims);
        let verify = |token: &str| Claims::verify(token.as_bytes(), &[ours.public_key()]);

        assert_eq!(verify(&token), Ok(claims.clone()));
        assert_eq!(verify(&theirs.sign(&claims)), Err(TokenError));

        let richer = ours.sign(&Claims { video_kbps: VideoRate::USUAL, ..claims });
        let spliced = [richer.rsplit_once('.').unwrap().0, token.rsplit_once('.').unwrap().1].join(".");
        assert_eq!(verify(&spliced), Err(TokenError));
    }
}
