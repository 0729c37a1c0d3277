//! A connection gets a head start at the site that its client checks first.
//!
//! A user whose site has one relay has a second server at another site. ICE begins on whichever pair works first, and moves to
//! the best a moment later. The call would then be admitted between two sites, and use two others, which may be full and could
//! no longer refuse it. But ICE checks its pairs in the order of their priority (RFC 8445, section 6.1.4.2). So an allocation
//! exchanges no checks with another site until the first has been silent for a while.

use wire::{Instant, Span};

use super::pair::Pair;
use super::takeover::session_of;
use super::{Far, is_check};

/// A check that was lost is repeated within this time, even by an agent that has 16 pairs.
const HEAD_START: Span = Span::from_secs(1);

/// Whether a `packet` to or from `far` is a check that must wait for the first choice among an allocation's `pairs`.
pub fn is_deferred(now: Instant, pairs: &[Pair], far: Far, packet: &[u8]) -> bool {
    let is_contested = is_check(packet)
        && pairs.iter().any(|it| it.far.site != far.site)
        && !pairs.iter().any(|it| it.far.site == far.site && it.has_worked());
    let Some(session) = is_contested.then(|| session_of(packet)).flatten() else { return false };
    let checked = || pairs.iter().filter_map(|it| Some((it.checked_since(session)?, it)));
    let Some((since, first)) = checked().min_by_key(|it| it.0) else { return false };
    let heard = checked().filter(|it| it.1.far.site == first.far.site).map(|it| it.1.last_mile.peer_heard());
    first.far.site != far.site && now < heard.fold(since, Ord::max) + HEAD_START
}
