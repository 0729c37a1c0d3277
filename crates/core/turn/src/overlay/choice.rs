//! Which of a user's sites its connection uses.
//!
//! A user whose site has one relay has a second server at another site. ICE begins on whichever pair works first, and moves to
//! the best a moment later. The call would then be admitted between two sites, and use two others, which may be full and could
//! no longer refuse it. But each check shows the priority of its sender's candidate (RFC 8445, section 7.1.1). So an allocation
//! gives the peer's best site a head start, in which it exchanges no checks with the others.

use serde::{Deserialize, Serialize};
use stun_types::attribute::{AttributeType, Username};
use stun_types::message::Message;
use wire::{CallId, Instant, SiteId, Span};

use super::pair::Pair;
use super::{Far, is_check};

/// An agent that has 16 pairs has checked each in half this time. The rest is for a refusal.
const HEAD_START: Span = Span::from_secs(2);

const PRIORITY: AttributeType = AttributeType::new(0x0024);

/// What an ICE check says in the clear.
#[derive(Clone, Copy)]
pub struct Check {
    /// A digest of the two user name fragments. They are the same on every pair until a restart.
    pub session: u64,
    pub priority: u32,
}

impl Check {
    #[inline]
    pub fn of(packet: &[u8]) -> Option<Self> {
        is_check(packet).then(|| Self::read(packet))?
    }

    fn read(check: &[u8]) -> Option<Self> {
        let message = Message::from_bytes(check).ok()?;
        let username = message.attribute::<Username>().ok()?;
        let (first, second) = username.username().split_once(':')?;
        let priority = message.raw_attribute(PRIORITY).and_then(|it| it.value.first_chunk().copied());
        let session = CallId::named(&[first.min(second), first.max(second)].join(":")).0;
        Some(Self { session, priority: priority.map_or(0, u32::from_be_bytes) })
    }
}

/// Some of the sites at which a user has servers.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Sites([Option<SiteId>; 4]);

impl Sites {
    pub fn insert(&mut self, site: SiteId) {
        if let Some(place) = self.0.iter_mut().find(|it| it.is_none_or(|known| known == site)) {
            *place = Some(site);
        }
    }

    pub fn iter(self) -> impl Iterator<Item = SiteId> {
        self.0.into_iter().flatten()
    }
}

/// Whether the checks of this `session` with `far` must wait, since another site among an allocation's `pairs` has a head start.
/// A site that has yet to send a check ranks below one that has.
pub fn is_deferred(now: Instant, pairs: &[Pair], far: Far, session: u64) -> bool {
    let checks = || {
        pairs
            .iter()
            .filter_map(|it| Some((it.far.site, it.far_check?)))
            .filter(|it| it.1.0.session == session)
    };
    let own = checks().filter(|it| it.0 == far.site).map(|(_, (check, _))| check.priority).max();
    checks().any(|(_, (check, since))| Some(check.priority) > own && now < since + HEAD_START)
        && !pairs.iter().any(|it| it.far.address == far.address && it.has_worked())
}
