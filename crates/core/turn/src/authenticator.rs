//! Authentication by long-term credentials (RFC 8489). No state is kept for a client until it has shown one.
//!
//! Credentials are coturn's time-limited ones: the user name is `EXPIRY` or `EXPIRY:NAME`, with the expiry
//! in seconds since 1970, and the password is made from it by [`password`]. Any relay could make one, so
//! a dot and an issuer's signature may follow the expiry. Before that may come further [`Terms`].

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use aws_lc_rs::{constant_time, hmac};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use stun_types::attribute::{AttributeStaticType, ErrorCode, MessageIntegrity, Nonce, Realm, Username};
use stun_types::message::{IntegrityAlgorithm, IntegrityKey, LongTermKeyCredentials, Message};
use turn_types::message::{CHANNEL_BIND, CREATE_PERMISSION};
use wire::access::Reason;
use wire::{Bucket, Directory, Instant, PublicKey, Rate, Secret, Span, UserId, mix};

use crate::message::{Answer, Code, Question, required};
use crate::users::User;
use crate::{Settings, Terms, terms};

/// A nonce is valid for between one and two of these periods. RFC 8656 asks for a new one at least every hour.
const NONCE_PERIOD: Span = Span::from_secs(1_800);

/// It goes stale this much sooner for a permission or a channel, which clients renew at least so often. So the next nonce
/// seldom comes with a Refresh. werift can't repeat one, and would lose its allocation.
const SOONER: Span = Span::from_secs(600);

/// A nonce ends in this many hexadecimal digits: when it was issued, in ms. A client that alters them misjudges only
/// its own last mile.
const ISSUED_DIGITS: usize = 8;

/// The limit on replies to one unverified IP address: 100 a second, enough for a large company behind one NAT. Each
/// reply is charged as one byte.
const RATE_LIMIT: Rate = Rate(100 * 8);
const RATE_LIMIT_DEPTH: Span = Span::from_secs(2);

/// Addresses share this many token buckets, by a secret hash, so that a flood of addresses uses no memory.
const RATE_LIMITS: usize = 4_096;

/// The password that goes with `username`.
pub fn password(shared_secret: &str, username: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, shared_secret.as_bytes());
    BASE64_STANDARD.encode(hmac::sign(&key, username.as_bytes()))
}

/// A credential that has been verified.
#[derive(Clone)]
pub struct Login {
    pub username: String,
    pub password: String,
    pub key: IntegrityKey,
    /// The realm that the key was made with. An allocation keeps it through a reload.
    pub realm: String,
    /// The issuer that had signed its name when it made an allocation.
    pub signer: Option<PublicKey>,
    pub terms: Terms,
    /// The hash of its user, if it names one.
    pub user_id: Option<UserId>,
}

impl Login {
    /// One with no signer, if its name is well formed.
    pub fn new(username: &str, password: String, realm: &str) -> Option<Self> {
        let (terms, name) = terms::split(username)?;
        let key = LongTermKeyCredentials::new(username.into(), password.clone(), realm.into())
            .make_key(IntegrityAlgorithm::Sha1);
        let user_id = name.map(UserId::named);
        Some(Self {
            username: username.into(),
            password,
            key,
            realm: realm.into(),
            signer: None,
            terms,
            user_id,
        })
    }
    /// The user whose quota it uses. Without a name, each expiry counts as a user.
    pub fn user(&self) -> &str {
        terms::split(&self.username).and_then(|(_, name)| name).unwrap_or(&self.username)
    }
}

/// Why a request failed authentication.
pub enum Denial {
    /// It carried no credential, as is normal for a first request.
    Anonymous,
    Incomplete,
    StaleNonce,
    BadCredential,
    /// The credential is authentic, but has expired or is of a user who is denied.
    Void(Option<UserId>, Reason),
}

pub struct Authenticator {
    realm: String,
    shared_secrets: Vec<String>,
    directory: Arc<Directory>,
    nonce_secret: Secret,
    /// What is added to the time before it is divided into periods.
    clock_offset: Span,
    /// On a floating address, what its nonces have between the proof and the time, to tell them from a former holder's.
    mark: String,
    /// What the relays of a floating address make their common secret from.
    fleet_secret: Option<Secret>,
}

impl Authenticator {
    pub fn new(settings: &Settings, nonce_secret: [u8; 32]) -> Self {
        Self {
            realm: settings.rules.realm.clone(),
            shared_secrets: settings.shared_secrets.clone(),
            directory: settings.directory.clone(),
            nonce_secret: Secret(nonce_secret),
            clock_offset: Span::ZERO,
            mark: String::new(),
            fleet_secret: settings.fleet_secrets.first().map(|it| it.derive(b"meshline turn nonce")),
        }
    }

    /// Makes its nonces ones that the next holder of this `address` can check. The address may move between a challenge and its
    /// answer, and pion repeats no Allocate that is answered with 438.
    pub fn float_at(&mut self, (now, unix_time): (Instant, u64), address: IpAddr) {
        let Some(secret) = &self.fleet_secret else { return };
        self.mark = BASE64_URL_SAFE_NO_PAD.encode(&self.nonce_secret.derive(b"mark").0[..6]);
        self.nonce_secret = secret.derive(&wire::encode(&address));
        self.clock_offset = Span(Span::from_secs(unix_time).0.wrapping_sub(now.0));
    }

    fn period(&self, now: Instant) -> u64 {
        now.0.wrapping_add(self.clock_offset.0) / NONCE_PERIOD.0
    }

    pub fn follow(&mut self, settings: &Settings) {
        self.realm.clone_from(&settings.rules.realm);
        self.shared_secrets.clone_from(&settings.shared_secrets);
        self.directory = settings.directory.clone();
    }

    /// The issuer that has signed the name of a `login` of this `user`. That is slow to check, and a browser allocates at each
    /// of its URLs with one name. So the last is remembered.
    pub fn signer(&self, login: &Login, user: &User) -> Option<PublicKey> {
        let is_known =
            |(name, key): &(String, _)| *name == login.username && self.directory.issuers.contains(key);
        let known = user.signed.lock().as_ref().filter(|it| is_known(it)).map(|it| it.1);
        known.or_else(|| {
            self.find_signer(login).inspect(|&key| *user.signed.lock() = Some((login.username.clone(), key)))
        })
    }

    fn find_signer(&self, login: &Login) -> Option<PublicKey> {
        let (head, name) = login.username.split_at(login.username.find(':').unwrap_or(login.username.len()));
        let mut parts = head.split('.');
        let (expiry, signature) = (parts.next()?, parts.next()?);
        let statement = format!("meshline turn {expiry}{name}");
        let signature = BASE64_URL_SAFE_NO_PAD.decode(signature).unwrap_or_default();
        self.directory.issuers.iter().copied().find(|key| key.signed(statement.as_bytes(), &signature))
    }

    /// Whether the operator has shut out its user, or its issuer.
    pub fn is_denied(&self, login: &Login) -> bool {
        self.directory.denied.users.contains(&UserId::named(login.user()))
            || self.directory.denies_issuer(login.signer)
    }

    /// Checks a request's credential. The one that made the client's allocation, `held`, never expires.
    pub fn admit(
        &self,
        (now, unix_time): (Instant, u64),
        from: SocketAddr,
        request: &Message,
        held: Option<&Login>,
    ) -> Result<Login, Denial> {
        if !request.has_attribute(MessageIntegrity::TYPE) {
            return Err(Denial::Anonymous);
        }
        let (Ok(username), Ok(realm), Ok(nonce)) =
            (required::<Username>(request), required::<Realm>(request), required::<Nonce>(request))
        else {
            return Err(Denial::Incomplete);
        };
        let is_for_peer = [CREATE_PERMISSION, CHANNEL_BIND].contains(&request.method());
        let period = self.period(if is_for_peer { now + SOONER } else { now });
        let (proof, is_own, _) = self.split(nonce.nonce());
        let is_nonce_of = |period| {
            let ours = self.nonce(period, from);
            constant_time::verify_slices_are_equal(ours.as_bytes(), proof).is_ok()
        };
        let is_current = is_nonce_of(period) || is_nonce_of(period.wrapping_sub(1));
        // After a move a permission or a channel is asked for again, which times its client. pion would not repeat an Allocate,
        // nor werift a Refresh.
        if !is_current || (is_for_peer && !is_own) {
            return Err(Denial::StaleNonce);
        }
        let username = username.username();
        let is_signed_by = |key: &IntegrityKey| request.validate_integrity_with_key(key).is_ok();
        if let Some(held) = held.filter(|held| held.username == username && is_signed_by(&held.key)) {
            return Ok(held.clone());
        }

        let realm = realm.realm();
        if ![self.realm.as_str(), self.realm_of(held)].contains(&realm) {
            return Err(Denial::BadCredential);
        }
        let mut logins =
            self.shared_secrets.iter().filter_map(|it| Login::new(username, password(it, username), realm));
        let login @ Login { terms, user_id, .. } =
            logins.find(|it| is_signed_by(&it.key)).ok_or(Denial::BadCredential)?;
        if terms::last_moment(username, terms) < unix_time {
            Err(Denial::Void(user_id, Reason::Expired))
        } else if self.is_denied(&login) {
            Err(Denial::Void(user_id, Reason::Denied))
        } else {
            Ok(login)
        }
    }

    fn realm_of<'a>(&'a self, held: Option<&'a Login>) -> &'a str {
        held.map_or(&self.realm, |held| &held.realm)
    }

    /// The answer to a request that was denied, from a client whose allocation was made with `held`, if it has one.
    pub fn challenge(
        &self,
        now: Instant,
        from: SocketAddr,
        question: Question,
        denial: &Denial,
        held: Option<&Login>,
    ) -> Answer {
        let code: Code = match denial {
            Denial::Incomplete => return question.failure(ErrorCode::BAD_REQUEST),
            Denial::StaleNonce => ErrorCode::STALE_NONCE,
            Denial::Anonymous | Denial::BadCredential | Denial::Void(..) => ErrorCode::UNAUTHORIZED,
        };
        let (proof, issued) = (self.nonce(self.period(now), from), (now.0 / 1_000) as u32);
        let nonce =
            Nonce::new(&format!("{proof}{}{issued:0ISSUED_DIGITS$x}", self.mark)).expect("a nonce is short");
        let realm = Realm::new(self.realm_of(held)).expect("the realm was checked when it was read");
        question.failure(code).with(&realm).with(&nonce)
    }

    /// The nonce for `from`. Only a client that receives there can know it, so it proves the source address.
    fn nonce(&self, period: u64, from: SocketAddr) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(&self.nonce_secret.derive(&wire::encode(&(period, from))).0[..12])
    }

    /// A nonce's proof of the address, whether it has this server's mark, and when it was issued.
    fn split<'a>(&self, nonce: &'a str) -> (&'a [u8], bool, Option<u32>) {
        let (rest, issued) = nonce.as_bytes().split_at(nonce.len().saturating_sub(ISSUED_DIGITS));
        let (proof, mark) = rest.split_at(rest.len().saturating_sub(self.mark.len()));
        let issued = str::from_utf8(issued).ok().and_then(|digits| u32::from_str_radix(digits, 16).ok());
        (proof, mark == self.mark.as_bytes(), issued)
    }

    /// The most that the RTT of a client's last mile can be, from a `request` that answers a challenge. TURN has no other exchange
    /// that the server begins. A former holder's nonce shows nothing, since its time is by another clock.
    pub fn last_mile(&self, now: Instant, request: &Message) -> Span {
        let issued = required::<Nonce>(request).ok().and_then(|nonce| {
            let (_, is_own, issued) = self.split(nonce.nonce());
            issued.filter(|_| is_own)
        });
        let millis = issued.map_or(u32::MAX, |issued| ((now.0 / 1_000) as u32).wrapping_sub(issued));
        Span::from_millis(millis.into())
    }
}

/// Whether one more reply may go to a client that has shown no credential, by its `bucket`.
pub fn may_reply(now: Instant, bucket: &mut Bucket) -> bool {
    bucket.take(now, 1, RATE_LIMIT, RATE_LIMIT_DEPTH)
}

/// Limits the replies to addresses that may be the victims of a reflection attack.
pub struct ReplyLimit {
    buckets: Vec<Bucket>,
    salt: u64,
}

impl ReplyLimit {
    pub fn new(salt: u64) -> Self {
        Self { buckets: vec![Bucket::default(); RATE_LIMITS], salt }
    }

    /// Whether one more reply may go to `ip`.
    pub fn may_answer(&mut self, now: Instant, ip: IpAddr) -> bool {
        let network = match ip {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
        };
        may_reply(now, &mut self.buckets[mix(self.salt, network) as usize % RATE_LIMITS])
    }
}
