//! The handshake: Noise KK between relays, and NK from a caller, whose token is the first payload.
//!
//! `snow` runs the protocol. It is given aws-lc's primitives, and an ephemeral key from the
//! endpoint's seeded generator, so that a simulation replays.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::digest::{Context, SHA256};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, UnboundKey};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error, HandshakeState};
use wire::{PublicKey, Secret};

use crate::cipher::Framing;
use crate::format::{TAG, Unsealed};

/// What Noise adds to a payload in either message: an ephemeral key and a tag.
pub const OVERHEAD: usize = 32 + TAG;

/// The outcome of a handshake.
pub struct Keys {
    pub sending: Secret,
    pub receiving: Secret,
}

/// The parameters of one side of a handshake. A caller has no static key.
pub struct Terms<'a> {
    pub session: u32,
    pub hello: Unsealed,
    pub own: Option<&'a Secret>,
    pub peer: Option<&'a PublicKey>,
    pub ephemeral: Secret,
}

/// A handshake that waits for its welcome.
pub struct Initiator(HandshakeState);

impl Terms<'_> {
    /// Begins a handshake, and gives the hello to send. It fails if the peer's key is not a usable one.
    pub fn initiate(&self, greeting: &[u8]) -> Option<(Initiator, Vec<u8>)> {
        let mut state = self.state(true).ok()?;
        let hello = write(&mut state, self.hello.write(self.session), greeting)?;
        Some((Initiator(state), hello))
    }

    /// Answers an authentic hello with `reply`. Returns the hello's greeting, the welcome to send, and the keys.
    pub fn respond(&self, message: &[u8], reply: &[u8]) -> Option<(Vec<u8>, Vec<u8>, Keys)> {
        let mut state = self.state(false).ok()?;
        let mut greeting = vec![0; message.len().checked_sub(OVERHEAD)?];
        state.read_message(message, &mut greeting).ok()?;
        let welcome = write(&mut state, Unsealed::Welcome.write(self.session), reply)?;
        let (receiving, sending) = state.dangerously_get_raw_split();
        Some((greeting, welcome, Keys { sending: Secret(sending), receiving: Secret(receiving) }))
    }

    fn state(&self, initiator: bool) -> Result<HandshakeState, Error> {
        let pattern = match self.hello {
            Unsealed::Hello(Some(_)) => "Noise_KK_25519_AESGCM_SHA256",
            _ => "Noise_NK_25519_AESGCM_SHA256",
        };
        // The prologue authenticates all that the hello has in the clear.
        let prologue = [b"meshline trunk", &self.hello.write(self.session)[..]].concat();
        let resolver = Box::new(Primitives { ephemeral: self.ephemeral });
        let mut builder = Builder::with_resolver(pattern.parse()?, resolver).prologue(&prologue)?;
        if let Some(own) = self.own {
            builder = builder.local_private_key(&own.0)?;
        }
        if let Some(peer) = self.peer {
            builder = builder.remote_public_key(&peer.0)?;
        }
        if initiator { builder.build_initiator() } else { builder.build_responder() }
    }
}

impl Initiator {
    /// The reply and the keys, if the welcome is authentic. A forged one leaves the handshake as it was.
    pub fn finish(&mut self, message: &[u8]) -> Option<(Vec<u8>, Keys)> {
        let mut reply = vec![0; message.len().checked_sub(OVERHEAD)?];
        self.0.read_message(message, &mut reply).ok()?;
        let (sending, receiving) = self.0.dangerously_get_raw_split();
        Some((reply, Keys { sending: Secret(sending), receiving: Secret(receiving) }))
    }
}

fn write(state: &mut HandshakeState, mut datagram: Vec<u8>, payload: &[u8]) -> Option<Vec<u8>> {
    let start = datagram.len();
    datagram.resize(start + OVERHEAD + payload.len(), 0);
    state.write_message(payload, &mut datagram[start..]).ok()?;
    Some(datagram)
}

/// The primitives for one handshake.
#[derive(Clone)]
struct Primitives {
    ephemeral: Secret,
}

impl CryptoResolver for Primitives {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::<Curve>::default())
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::<Sha256>::default())
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::<AesGcm>::default())
    }
}

/// A handshake uses randomness only once, for its ephemeral key.
impl Random for Primitives {
    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Error> {
        out.copy_from_slice(&self.ephemeral.0);
        Ok(())
    }
}

#[derive(Default)]
struct Curve {
    private: [u8; 32],
    public: [u8; 32],
    key: Option<PrivateKey>,
}

impl Dh for Curve {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, private: &[u8]) {
        let key = PrivateKey::from_private_key(&X25519, private).expect("any 32 bytes are a key");
        self.private.copy_from_slice(private);
        self.public.copy_from_slice(key.compute_public_key().expect("a key has a public half").as_ref());
        self.key = Some(key);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut private = [0; 32];
        random.try_fill_bytes(&mut private)?;
        self.set(&private);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        &self.private
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let public = UnparsedPublicKey::new(&X25519, &public[..32]);
        agree(self.key.as_ref().ok_or(Error::Dh)?, public, Error::Dh, |shared| {
            out[..32].copy_from_slice(shared);
            Ok(())
        })
    }
}

struct Sha256(Context);

impl Default for Sha256 {
    fn default() -> Self {
        Self(Context::new(&SHA256))
    }
}

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        *self = Self::default();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, out: &mut [u8]) {
        out[..32].copy_from_slice(std::mem::take(self).0.finish().as_ref());
    }
}

#[derive(Default)]
struct AesGcm([u8; 32]);

impl AesGcm {
    fn key(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("the key has 32 bytes"))
    }
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; 32]) {
        self.0 = *key;
    }

    fn encrypt(&self, number: u64, context: &[u8], plain: &[u8], out: &mut [u8]) -> usize {
        let mut sealed = plain.to_vec();
        let outcome = self.key().seal_in_place_append_tag(
            Framing::full(number).nonce(),
            Aad::from(context),
            &mut sealed,
        );
        outcome.expect("a handshake is short enough to seal");
        out[..sealed.len()].copy_from_slice(&sealed);
        sealed.len()
    }

    fn decrypt(&self, number: u64, context: &[u8], sealed: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let mut sealed = sealed.to_vec();
        let opened = self.key().open_in_place(Framing::full(number).nonce(), Aad::from(context), &mut sealed);
        let plain = opened.map_err(|_| Error::Decrypt)?;
        out.get_mut(..plain.len()).ok_or(Error::Decrypt)?.copy_from_slice(plain);
        Ok(plain.len())
    }
}
