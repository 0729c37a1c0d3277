//! The part of a credential that a stock WebRTC client uses. `docs/use/webrtc.md` gives its exact form.
//!
//! A token does not fit in an ICE ufrag, so the ufrag holds the claims, and the password is their
//! HMAC. An edge works the password out from the ufrag of each check, and the check's signature proves both.
//! So any relay could make one, and the issuer's signature follows the claims to show that none did.

use std::net::{Ipv6Addr, SocketAddr};

use aws_lc_rs::signature::Ed25519KeyPair;
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::{CallId, Claims, Deadline, EdgeHint, Leg, Party, PublicKey, Secret, SiteId, UserId, VideoRate};

/// What a party puts in the other's description, in place of the other's own ICE parameters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IceCredential {
    /// For `a=ice-ufrag`: the encoded [`IceClaims`], and their issuer's signature.
    pub ufrag: String,
    /// For `a=ice-pwd`.
    pub pwd: String,
    /// For `a=candidate` lines, best first.
    pub candidates: Vec<String>,
}

/// What a ufrag says. The fields mean what they do in [`Claims`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IceClaims {
    /// The call and the party.
    pub leg: Leg,
    /// The party's home site, and the other's.
    pub homes: [SiteId; 2],
    /// The most video that the party may send.
    pub video_limit: VideoRate,
    /// Until when it may join, in seconds since 1970.
    pub expires: u64,
    /// The user, by whom the operator can deny it.
    pub user: Option<UserId>,
    /// The greatest age at which it is sent a packet.
    pub deadline: Deadline,
}

impl IceClaims {
    /// The characters of a ufrag that hold the claims.
    pub const LENGTH: usize = 32;

    /// The characters that versions 2 and 4 add: a zero byte and the user.
    const USER: usize = 12;

    /// The characters that versions 3 and 4 add after those: a zero byte and the deadline.
    const DEADLINE: usize = 4;

    /// The characters of the signature that may follow: two bytes of the issuer's key, and 64 of Ed25519. Any more are
    /// ignored, so that a page can restart ICE alone.
    pub const SIGNATURE: usize = 88;

    /// Their signature by the issuer that has this key.
    pub(crate) fn signature(&self, signer: &Ed25519KeyPair) -> String {
        let (key, signature) = (PublicKey::of_signer(signer), signer.sign(&self.statement()));
        BASE64_STANDARD_NO_PAD.encode([&key.0[..2], signature.as_ref()].concat())
    }

    /// Which of the `issuers` has signed these claims, in the `ufrag` that makes them.
    pub fn signer<'a>(
        &self,
        ufrag: &str,
        issuers: impl IntoIterator<Item = &'a PublicKey>,
    ) -> Option<PublicKey> {
        let text = ufrag.get(self.ufrag().len()..)?.get(..Self::SIGNATURE)?;
        let bytes = BASE64_STANDARD_NO_PAD.decode(text).ok()?;
        let (hint, signature) = bytes.split_at_checked(2)?;
        let mut named = issuers.into_iter().filter(|key| key.0.starts_with(hint));
        named.find(|key| key.signed(&self.statement(), signature)).copied()
    }

    /// What is signed. No token has a space.
    fn statement(&self) -> Vec<u8> {
        format!("meshline ufrag {}", self.ufrag()).into()
    }

    /// The ufrag for these claims, without a signature.
    pub fn ufrag(&self) -> String {
        let Self { leg, homes, video_limit, expires, user, deadline } = *self;
        let deadline = (!deadline.is_usual()).then(|| deadline.millis().to_be_bytes());
        let version = 1 + u8::from(user.is_some()) + 2 * u8::from(deadline.is_some());
        let fields: [&[u8]; 6] = [
            &[version, leg.party as u8, homes[0].0, homes[1].0],
            &video_limit.0.to_be_bytes(),
            &leg.call.0.to_be_bytes(),
            &expires.to_be_bytes(),
            &user.map(|user| [&[0][..], &user.0.to_be_bytes()].concat()).unwrap_or_default(),
            &deadline.map(|[high, low]| vec![0, high, low]).unwrap_or_default(),
        ];
        BASE64_STANDARD_NO_PAD.encode(fields.concat())
    }

    /// What `ufrag` claims. Nothing is verified.
    pub fn parse(ufrag: &str) -> Option<Self> {
        let decode = |part| BASE64_STANDARD_NO_PAD.decode(ufrag.get(part)?).ok();
        let bytes = decode(0..Self::LENGTH)?;
        let (&[version, party, home, peer_home], rest) = bytes.split_first_chunk()?;
        let mut end = Self::LENGTH;
        let mut added = |length| {
            end += length;
            decode(end - length..end)?.strip_prefix(&[0]).map(<[u8]>::to_vec)
        };
        let user = match version {
            1 | 3 => None,
            2 | 4 => Some(*added(Self::USER)?.first_chunk()?),
            _ => return None,
        };
        let deadline = match version {
            1 | 2 => Deadline::USUAL,
            _ => {
                let millis = u16::from_be_bytes(*added(Self::DEADLINE)?.first_chunk()?);
                Deadline::try_from(u64::from(millis)).ok().filter(|it| !it.is_usual())?
            }
        };
        let (&video, rest) = rest.split_first_chunk()?;
        let (&call, rest) = rest.split_first_chunk()?;
        let party = *[Party::A, Party::B].get(usize::from(party))?;
        Some(Self {
            leg: Leg { call: CallId(u64::from_be_bytes(call)), party },
            homes: [SiteId(home), SiteId(peer_home)],
            video_limit: VideoRate(u32::from_be_bytes(video)),
            expires: u64::from_be_bytes(*rest.first_chunk()?),
            user: user.map(|it| UserId(u64::from_be_bytes(it))),
            deadline,
        })
    }
}

impl From<&Claims> for IceClaims {
    fn from(claims: &Claims) -> Self {
        let homes = [claims.home, claims.peer_home];
        Self {
            leg: claims.leg(),
            homes,
            video_limit: claims.video_kbps,
            expires: claims.exp,
            user: claims.user(),
            deadline: claims.deadline,
        }
    }
}

/// The secret that the app's backend shares with the relays, from which passwords are derived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IceKey(pub Secret);

impl IceKey {
    /// The key that goes with a fleet secret. A backend that holds it learns nothing of that secret.
    pub fn of_fleet(fleet_secret: &Secret) -> Self {
        Self(fleet_secret.derive(b"meshline ice"))
    }

    /// The password for `claims`: 144 bits, where RFC 8445 asks for 128.
    pub fn password(&self, claims: &IceClaims) -> String {
        BASE64_STANDARD_NO_PAD.encode(&self.0.derive(claims.ufrag().as_bytes()).0[..18])
    }

    /// The unsigned credential for `claims`, with candidates at the `edges`, best first.
    pub fn mint(&self, claims: &IceClaims, edges: &[EdgeHint]) -> IceCredential {
        let udp = Vec::from_iter(edges.iter().map(|edge| (edge.address, edge.ipv6)));
        IceCredential {
            ufrag: claims.ufrag(),
            pwd: self.password(claims),
            candidates: candidates(&udp, edges),
        }
    }
}

/// The candidates for `udp` at these addresses, each with any second one, and then those for TCP at the `edges`.
pub(crate) fn candidates(udp: &[(SocketAddr, Option<Ipv6Addr>)], edges: &[EdgeHint]) -> Vec<String> {
    /// The priority of a host candidate with the highest local preference (RFC 8445, section 5.1.2.1).
    const BEST_PRIORITY: usize = 2_130_706_431;
    let ipv6 = udp.iter().filter_map(|&(first, second)| Some(("udp", (second?, first.port()).into(), "")));
    let udp = udp.iter().map(|&(address, _)| ("udp", address, ""));
    let tcp = edges.iter().flat_map(EdgeHint::tcp).map(|address| ("tcp", address, " tcptype passive"));
    let candidate = |(rank, (protocol, address, more)): (usize, (_, SocketAddr, _))| {
        let (number, priority) = (rank + 1, BEST_PRIORITY - (rank << 8));
        format!(
            "candidate:{number} 1 {protocol} {priority} {} {} typ host{more}",
            address.ip(),
            address.port()
        )
    };
    udp.chain(ipv6).chain(tcp).enumerate().map(candidate).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_survive_the_ufrag_which_has_only_ice_characters() {
        let leg = Leg { call: CallId(u64::MAX - 5), party: Party::B };
        let claims = IceClaims {
            leg,
            homes: [SiteId(255), SiteId(3)],
            video_limit: VideoRate::USUAL,
            expires: 1 << 33,
            user: None,
            deadline: Deadline::USUAL,
        };
        let IceCredential { ufrag, pwd, .. } = IceKey(Secret([7; 32])).mint(&claims, &[]);

        assert_eq!((ufrag.len(), pwd.len()), (IceClaims::LENGTH, 24));
        assert!(ufrag.chars().chain(pwd.chars()).all(|it| it.is_ascii_alphanumeric() || "+/".contains(it)));
        assert_eq!(IceClaims::parse(&ufrag), Some(claims));
        assert_eq!(IceClaims::parse(&format!("{ufrag}restart2")), Some(claims));
        assert_eq!(IceClaims::parse(&ufrag[1..]), None);

        let named = IceClaims { user: Some(UserId(u64::MAX - 7)), ..claims };
        assert_eq!(IceClaims::parse(&format!("{}2", named.ufrag())), Some(named));
        assert_eq!(IceClaims::parse(&named.ufrag()[..IceClaims::LENGTH]), None);

        for claims in [claims, named].map(|it| IceClaims { deadline: Deadline::LONGEST, ..it }) {
            assert_eq!(IceClaims::parse(&format!("{}2", claims.ufrag())), Some(claims));
        }
    }
}
