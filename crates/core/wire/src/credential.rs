//! What the app's backend gives each party: a token for the relays, and a secret that they never see.

use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::{
    CallId, Claims, Deadline, Directory, EdgeHint, IceClaims, IceCredential, IceKey, Party, PublicKey,
    RelayId, Secret, SiteId, VideoRate,
};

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
    /// More relays of the home site, for when none of its edges is running.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<EdgeHint>,
    /// The same edges and claims, for a stock WebRTC client.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ice: Option<IceCredential>,
    /// For a party without `clients/js`, in place of the candidates in `ice`. Only a credential for pages has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub floating_candidates: Vec<String>,
    /// TURN servers, through which such a client reaches its edges if its network gives it no other way.
    #[serde(default, rename = "iceServers", skip_serializing_if = "Vec::is_empty")]
    pub ice_servers: Vec<IceServer>,
}

/// One TURN server, as WebRTC's `RTCIceServer`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IceServer {
    /// The ways to it.
    pub urls: Vec<String>,
    /// The user name, which begins with its terms.
    pub username: String,
    /// The password.
    pub credential: String,
}

impl Credential {
    /// This credential with the `ice` part that goes with its token and its edges.
    pub fn with_ice(self, key: &IceKey, issuer: &Issuer) -> Self {
        let ice = Claims::peek(&self.token).ok().map(|claims| {
            let claims = IceClaims::from(&claims);
            let ice = key.mint(&claims, &self.edges);
            IceCredential { ufrag: ice.ufrag + &claims.signature(&issuer.key), ..ice }
        });
        Self { ice, ..self }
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
    /// The present time, in seconds since 1970. If a call's tokens are minted again, the time of the first.
    pub since: u64,
    /// Until when the parties may join, in seconds since 1970.
    pub expires: u64,
    /// Its secret, freshly drawn.
    pub secret: Secret,
}

impl Invitation {
    /// The claims of parties A and B, as yet with no users and no edges.
    pub fn claims(&self, directory: &Directory) -> [Claims; 2] {
        let cell = directory.cell_for(self.homes[0], CallId::named(&self.call));
        [Party::A, Party::B].map(|party| Claims {
            call: self.call.clone(),
            party,
            video_kbps: self.video[party as usize],
            exp: self.expires,
            home: self.homes[party as usize],
            peer_home: self.homes[party.other() as usize],
            cell,
            aud: directory.audience.clone(),
            sub: None,
            since: Some(self.since),
            edges: Vec::new(),
            first_exp: None,
            pages: false,
            one_file: cell.is_some_and(|cell| directory.one_file.contains(&cell)),
            deadline: Deadline::USUAL,
        })
    }
}

/// The backend's signing key.
#[derive(Clone)]
pub struct Issuer {
    key: Arc<Ed25519KeyPair>,
}

impl Issuer {
    /// The issuer whose Ed25519 seed is `secret`.
    pub fn new(secret: &Secret) -> Self {
        Self { key: secret.signer().into() }
    }

    /// The key to list in the directory.
    pub fn public_key(&self) -> PublicKey {
        PublicKey::of_signer(&self.key)
    }

    /// The token for `claims` (RFC 7515, section 7.1). `jsonwebtoken` would derive the key pair again for each, which
    /// takes as long as the signature.
    pub fn sign(&self, claims: &Claims) -> String {
        let encode = |part: &[u8]| BASE64_URL_SAFE_NO_PAD.encode(part);
        let body = serde_json::to_vec(claims).expect("claims are plain data");
        let signed = [encode(br#"{"typ":"JWT","alg":"EdDSA"}"#), encode(&body)].join(".");
        format!("{signed}.{}", encode(self.key.sign(signed.as_bytes()).as_ref()))
    }

    /// Marks a `credential` that was just minted as one of its call's first, and says whether the parties are web `pages`.
    ///
    /// Without this a call is for the library, and can be sure of its mail for only a day after `since`.
    pub fn first(&self, credential: Credential, pages: bool) -> Credential {
        self.amend(credential, |claims| Claims { first_exp: Some(claims.exp), pages, ..claims })
    }

    /// Gives a `deadline` to a `credential` that was just minted, and has no `ice` part yet.
    pub fn with_deadline(&self, credential: Credential, deadline: Deadline) -> Credential {
        if deadline.is_usual() {
            return credential;
        }
        self.amend(credential, |claims| Claims { deadline, ..claims })
    }

    fn amend(&self, credential: Credential, change: impl FnOnce(Claims) -> Claims) -> Credential {
        let Ok(claims) = Claims::peek(&credential.token) else { return credential };
        Credential { token: self.sign(&change(claims)), ..credential }
    }

    /// The credentials of parties A and B.
    pub fn mint(&self, directory: &Directory, invitation: &Invitation) -> [Credential; 2] {
        invitation
            .claims(directory)
            .map(|claims| self.credential(directory, claims, invitation.secret, |_| true))
    }

    /// The credential for `claims`. Of the relays that the directory gives its call, it names those that are `wanted`.
    pub fn credential(
        &self,
        directory: &Directory,
        mut claims: Claims,
        secret: Secret,
        wanted: impl Fn(&RelayId) -> bool,
    ) -> Credential {
        let (home, id) = (claims.home, CallId::named(&claims.call));
        let hint = |relay| EdgeHint::new(directory, relay, id);
        let edges: Vec<_> = directory.edges_for(home, id).filter(&wanted).filter_map(hint).collect();
        let spares = directory.spares_for(home, id).filter(&wanted).filter_map(hint).collect();
        claims.edges = edges.iter().map(|it| u16::from_be_bytes([it.id.site.0, it.id.index])).collect();
        let token = self.sign(&claims);
        let Claims { call, party, .. } = claims;
        let (floating_candidates, ice_servers) = Default::default();
        Credential { call, party, token, secret, edges, spares, ice: None, floating_candidates, ice_servers }
    }

    /// The signed TURN user name of `user`, on these `terms`.
    pub fn turn_name(&self, user: &str, terms: impl std::fmt::Display) -> String {
        let signature = self.key.sign(format!("meshline turn {terms}:{user}").as_bytes());
        format!("{terms}.{}:{user}", BASE64_URL_SAFE_NO_PAD.encode(signature))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TokenError;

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
        let credential = Credential {
            call: "c".into(),
            party: Party::A,
            token: "t".into(),
            secret,
            edges,
            spares: Vec::new(),
            ice: None,
            floating_candidates: Vec::new(),
            ice_servers: Vec::new(),
        };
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
            aud: Some("ours".into()),
            sub: None,
            since: None,
            edges: Vec::new(),
            first_exp: None,
            pages: false,
            one_file: false,
            deadline: Deadline::LONGEST,
        };
        let token = ours.sign(&claims);
        let verify = |token: &str| Claims::verify(token.as_bytes(), &[ours.public_key()], Some("ours"));

        assert_eq!(verify(&token), Ok(claims.clone()));
        assert_eq!(verify(&theirs.sign(&claims)), Err(TokenError));

        let richer = ours.sign(&Claims { video_kbps: VideoRate::USUAL, ..claims });
        let spliced = [richer.rsplit_once('.').unwrap().0, token.rsplit_once('.').unwrap().1].join(".");
        assert_eq!(verify(&spliced), Err(TokenError));
    }
}
