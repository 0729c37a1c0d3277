//! Encrypts each message for one relay of the site, since records have passwords and a false report could move an address.
//!
//! Two relays share the X25519 secret of their keys in the directory, so they need no handshake. Each run of a sender derives
//! its own AES-256-GCM key from that, and counts its nonces. A replay opens, but has an old time inside.
//!
//! ```text
//! version (1) | sender's number (1) | its run (8) | counter (8) | ciphertext | tag (16)
//! ```

use std::collections::BTreeMap;
use std::net::IpAddr;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use wire::{Directory, Identity, Instant, PublicKey, RelayId, Secret, Span};

use crate::message::Message;

const VERSION: u8 = 1;
const HEADER: usize = 18;

/// A relay that has been removed is talked to for this long, which outlasts its lease on its old directory. Until then it may
/// be an heir, and would take its holder for dead.
const REMOVED: Span = Span::from_secs(30);

/// The keys of one relay with each relay of its site, itself included.
pub struct Seals {
    me: RelayId,
    run: u64,
    identity: Identity,
    counter: u64,
    relays: BTreeMap<u8, Relay>,
}

struct Relay {
    public: PublicKey,
    addresses: [Option<IpAddr>; 2],
    /// They are made at their first use, since a relay talks to few of its site.
    keys: Option<Keys>,
    /// When it is forgotten, if the directory no longer lists it.
    until: Instant,
}

struct Keys {
    shared: Secret,
    sealing: LessSafeKey,
    /// That of the run which was last heard.
    opening: Option<(u64, LessSafeKey)>,
}

impl Seals {
    pub fn new(me: RelayId, run: u64, identity: Identity) -> Self {
        Self { me, run, identity, counter: 0, relays: BTreeMap::new() }
    }

    pub fn follow(&mut self, now: Instant, directory: &Directory) {
        let mut former = std::mem::take(&mut self.relays);
        for (&index, member) in directory.sites.get(&self.me.site).into_iter().flat_map(|it| &it.relays) {
            let public =
                if index == self.me.index { self.identity.exchange_key() } else { member.exchange_key };
            let keys = former.remove(&index).filter(|it| it.public == public).and_then(|it| it.keys);
            let addresses = [Some(member.address.ip()), member.ipv6.map(IpAddr::V6)];
            self.relays.insert(index, Relay { public, addresses, keys, until: Instant::NEVER });
        }
        self.relays.extend(
            former.into_iter().map(|(index, it)| (index, Relay { until: it.until.min(now + REMOVED), ..it })),
        );
    }

    pub fn forget_removed(&mut self, now: Instant) {
        self.relays.retain(|_, it| now < it.until);
    }

    /// Whether the directory has a `relay` of this site.
    pub fn is_member(&self, relay: RelayId) -> bool {
        self.relays.get(&relay.index).is_some_and(|it| it.until == Instant::NEVER)
    }

    /// The host's own addresses, of a relay of this site.
    pub fn addresses(&self, relay: RelayId) -> [Option<IpAddr>; 2] {
        self.relays.get(&relay.index).map_or([None; 2], |it| it.addresses)
    }

    pub fn seal(&mut self, reader: RelayId, message: &Message) -> Option<Vec<u8>> {
        self.counter += 1;
        let header =
            [&[VERSION, self.me.index][..], &self.run.to_be_bytes(), &self.counter.to_be_bytes()].concat();
        let (mut body, nonce) = (wire::encode(message), nonce(self.counter));
        self.keys(reader.index)?
            .sealing
            .seal_in_place_append_tag(nonce, Aad::from(&header), &mut body)
            .ok()?;
        Some([header, body].concat())
    }

    /// The sender of a `datagram`, its run, and what it says.
    pub fn open(&mut self, datagram: &[u8]) -> Option<(RelayId, u64, Message)> {
        let (header, body) = datagram.split_first_chunk::<HEADER>()?;
        let &[VERSION, index, ref numbers @ ..] = header else { return None };
        let [run, counter] =
            [numbers.first_chunk()?, numbers.last_chunk()?].map(|&it| u64::from_be_bytes(it));
        let (from, keys) = (RelayId { index, ..self.me }, self.keys(index)?);
        let known = keys.opening.as_ref().filter(|it| it.0 == run).map(|it| &it.1);
        let new = known.is_none().then(|| key(&keys.shared, index, run));
        let mut body = body.to_vec();
        let plain =
            known.or(new.as_ref())?.open_in_place(nonce(counter), Aad::from(header), &mut body).ok()?;
        if let Some(key) = new {
            keys.opening = Some((run, key));
        }
        Some((from, run, wire::decode(plain).ok()?))
    }

    fn keys(&mut self, index: u8) -> Option<&mut Keys> {
        let relay = self.relays.get_mut(&index)?;
        if relay.keys.is_none() {
            let private = PrivateKey::from_private_key(&X25519, &self.identity.exchange_secret().0).ok()?;
            let public = UnparsedPublicKey::new(&X25519, relay.public.0);
            let shared = agree(&private, public, (), |it| it.try_into().map(Secret).map_err(drop)).ok()?;
            relay.keys = Some(Keys { shared, sealing: key(&shared, self.me.index, self.run), opening: None });
        }
        relay.keys.as_mut()
    }
}

fn key(shared: &Secret, sender: u8, run: u64) -> LessSafeKey {
    let secret = shared.derive(&[b"meshline floating".as_slice(), &[sender], &run.to_be_bytes()].concat());
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &secret.0).expect("a secret has 32 bytes"))
}

fn nonce(counter: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}
