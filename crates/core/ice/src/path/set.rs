//! All of one party's paths, and what its checks, echoes and media show of them.

use std::mem::offset_of;
use std::net::{IpAddr, SocketAddr};

use party::LastMile;
use stun_types::message::TransactionId;
use wire::prefetch::Pass;
use wire::reception::Echoes;
use wire::{Few, IP_UDP_OVERHEAD, Instant, Span, UserId};

use super::{CHECK_INTERVAL, KEPT_ALIVE, OWNED_AT_FIRST, Origin, PROOF, Path};

/// Two interfaces with two address families, and as many again during an ICE restart.
const MOST_PATHS: usize = 8;

/// An address from which no check has come is used only this long after the party's last check from any other. Its next
/// is due by then. A stream alone proves little, since its SSRC and its numbers can be guessed.
const UNCHECKED: Span = OWNED_AT_FIRST;

/// A party that is sending on one path is drawn to a newer one at most this often.
const DRAW_INTERVAL: Span = Span::from_secs(8);

/// What a usual packet needs comes first, and ends with the start of its only path.
#[derive(Default)]
#[repr(C)]
pub struct Paths {
    /// When the party's media last came, or else zero.
    last_media: Instant,
    pub(super) all: Few<Path, 1>,
    /// Where that came from.
    pub(super) source: Option<SocketAddr>,
    /// When the last attempt began to draw the party to a newer path.
    pub(super) drawn: Option<Instant>,
    /// When the party's last check came, from any address.
    checked: Instant,
    /// How the party has answered its edge on its best path, since the call's record last took that.
    pub echoes: Echoes,
}

const USUAL_BYTES: usize =
    offset_of!(Paths, all) + Few::<Path, 1>::HEAD + offset_of!(Path, last_mile) + LastMile::USUAL_BYTES;
const _: () = assert!(USUAL_BYTES <= 192, "three cache lines");

impl Paths {
    /// Whether the party is known here, and has made a new connection or restarted ICE since.
    pub fn is_new_generation(&self, origin: Origin) -> bool {
        !self.all.is_empty() && self.all.iter().all(|path| path.origin.generation != origin.generation)
    }

    /// Records a signed check of so many `bytes`, with the credential of `user`. Also returns any address that this evicted.
    pub fn note_check(
        &mut self,
        now: Instant,
        address: SocketAddr,
        origin: Origin,
        bytes: usize,
        user: Option<UserId>,
    ) -> (&mut Path, Option<SocketAddr>) {
        self.checked = self.checked.max(now);
        let (path, evicted) = self.note(now, address, origin, bytes);
        (path.lapses, path.disputed) = (Instant::NEVER, Instant::NEVER);
        path.users.extend(user.filter(|user| !path.users.contains(user)));
        (path, evicted)
    }

    /// Records that `bytes` seem to have come from the party at `address`. Also returns any address that this evicted.
    pub fn note(
        &mut self,
        now: Instant,
        address: SocketAddr,
        origin: Origin,
        bytes: usize,
    ) -> (&mut Path, Option<SocketAddr>) {
        let known = self.all.iter().position(|path| path.address == address);
        let same_socket = self.all.iter().filter(|path| known.is_none() && path.origin == origin);
        let signer =
            same_socket.max_by_key(|it| it.checks.1).and_then(|it| Some(it.signer.as_ref()?.fresh()));
        let evicted = (known.is_none() && self.all.len() == MOST_PATHS).then(|| self.evict(now));
        if known.is_none() {
            self.all.push(Path {
                address,
                origin,
                signer,
                has_signed: false,
                disputed: Instant::NEVER,
                is_source: false,
                users: Vec::new(),
                lapses: now,
                heard: now,
                credit: 0,
                last_mile: LastMile::default(),
                worked: Instant(0),
                proved: now,
                is_in_doubt: false,
                claimed: Instant(0),
                unanswered: (0, Instant(0)),
                checks: (now, now, Span::ZERO),
                kept_until: Instant(0),
                sent: Instant(0),
                next_challenge: Instant(0),
            });
        }
        let index = known.unwrap_or(self.all.len() - 1);
        let path = &mut self.all[index];
        if path.is_unchecked() {
            path.lapses = self.checked + UNCHECKED;
        }
        (path.origin, path.heard) = (origin, now);
        let (first, last, longest) = path.checks;
        path.checks = (first, now, longest.max(now - last));
        path.credit = path.credit.saturating_add(bytes + IP_UDP_OVERHEAD);
        (path, evicted)
    }

    /// Records that the edge now hears the party's socket at `address`. That pays for a challenge.
    /// It is no proof, so the address gets no media until the party has sent or checked here from it.
    pub fn note_hearsay(
        &mut self,
        now: Instant,
        address: SocketAddr,
    ) -> Option<(&mut Path, Option<SocketAddr>)> {
        let best = &self.all[self.best_index(now)?];
        let known = self.all.iter().find(|path| path.address == address);
        // A validated address needs another challenge only if earlier hearsay has taken its place.
        if known.is_some_and(|it| it.last_mile.echoed().is_some())
            && (best.address == address || !best.may_be_anothers(now))
        {
            return None;
        }
        let (origin, is_new) = (known.unwrap_or(best).origin, known.is_none());
        let bytes = best.signer.as_ref().map_or(rtp::CHALLENGE_BYTES, |it| it.challenge(0.into()).len());
        let (path, evicted) = self.note(now, address, origin, bytes);
        if is_new {
            (path.proved, path.is_in_doubt) = (now - PROOF, true);
        }
        Some((path, evicted))
    }

    /// Evicts the least useful path. Those without consent go first, so forged checks evict only each other. Copies
    /// go next, so replayed checks do the same.
    fn evict(&mut self, now: Instant) -> SocketAddr {
        let sending = self.oldest_sending(now);
        let worth = |&index: &usize| {
            let (path, is_original) = (&self.all[index], self.originals(now, index).next().is_none());
            (path.has_consent(now), Some(index) == sending, is_original, path.heard)
        };
        let least = (0..self.all.len()).min_by_key(worth).expect("the list is full");
        self.all.remove(least).address
    }

    /// Says whether `id` was that of an open challenge to `address`.
    pub fn on_echo(&mut self, now: Instant, address: SocketAddr, id: TransactionId) -> bool {
        let Some(place) = self.all.iter().position(|path| path.address == address) else { return false };
        let path = &mut self.all[place];
        // The address's next owner would otherwise keep this session alive, and bind the address to it again.
        let is_signed = path.signer_of(id).is_some();
        if (path.is_given_up(now) && !path.is_kept_alive(now) && !is_signed) || path.has_lapsed(now) {
            return false;
        }
        if !path.last_mile.on_echo(now, id.into(), wire::framing::is_tunnelled(address)) {
            return false;
        }
        (path.heard, path.worked) = (now, now);
        if is_signed {
            (path.proved, path.is_in_doubt, path.has_signed, path.disputed) =
                (now, false, true, Instant::NEVER);
        }
        let new = path.origin;
        let is_better = |old: Origin| old.generation != new.generation || old.priority < new.priority;
        if self.oldest_sending(now).is_some_and(|old| old < place && is_better(self.all[old].origin))
            && self.drawn.is_none_or(|drawn| now >= drawn + DRAW_INTERVAL)
        {
            self.drawn = Some(now);
        }
        true
    }

    /// Notes that the party itself was at `address` at this `time`.
    pub fn note_proof(&mut self, time: Instant, address: SocketAddr) {
        if let Some(path) = self.all.iter_mut().find(|path| path.address == address) {
            path.note_proof(time);
        }
    }

    /// Takes back all proof at `address` since this `time`, which leaves it in doubt.
    pub fn revoke_proof(&mut self, time: Instant, address: SocketAddr) {
        if let Some(path) = self.at_mut(address) {
            (path.proved, path.is_in_doubt) = (time, true);
        }
    }

    pub fn note_keepalive(&mut self, now: Instant, address: SocketAddr) {
        if let Some(path) = self.all.iter_mut().find(|path| path.address == address) {
            path.kept_until = now + KEPT_ALIVE;
        }
    }

    /// Notes a check or a packet of another call from `address`, which is sent no more media until the party proves itself.
    /// That source may be forged, so for a while further claims leave the party time for its next proof.
    pub fn note_rival(&mut self, now: Instant, address: SocketAddr) {
        let Some(path) = self.at_mut(address) else { return };
        if path.claimed == Instant(0) || now >= path.claimed + CHECK_INTERVAL {
            path.claimed = now;
        }
        path.is_in_doubt = true;
        path.dispute(now);
    }

    /// Forgets `address` if no check has come from there, and says whether it did.
    pub fn forget_unchecked(&mut self, address: SocketAddr) -> bool {
        !self.forget(|path| path.address == address && path.is_unchecked()).is_empty()
    }

    /// Notes that the party has stopped answering, here or at its edge. Whoever answers next may be another.
    pub fn note_absence(&mut self, now: Instant) {
        self.all
            .iter_mut()
            .filter(|path| now >= path.proved + PROOF)
            .for_each(|path| path.is_in_doubt = true);
    }

    /// The IP addresses of the paths that have consent, oldest first.
    pub fn usable_addresses(&self, now: Instant) -> impl Iterator<Item = IpAddr> {
        self.all.iter().filter(move |path| path.has_consent(now)).map(Path::ip)
    }

    /// The ports of those at one `address`.
    pub fn usable_ports(&self, now: Instant, address: IpAddr) -> impl Iterator<Item = u16> {
        self.all
            .iter()
            .filter(move |it| it.has_consent(now) && it.ip() == address)
            .map(|it| it.address.port())
    }

    /// Notes media from `address`, and gives its path's place, unless that is not validated, or is an observer's.
    ///
    /// A socket that has been given a new address stops answering at its old one. But some agents give all their sockets
    /// one priority. So unless the party `follows_media`, the older path must also be the one that it sends on.
    pub fn on_media(&mut self, now: Instant, address: SocketAddr, follows_media: bool) -> Option<usize> {
        let index = self.all.iter().position(|path| path.address == address && path.has_consent(now))?;
        let is_at_work = |it: &Path| it.answers(now) && (follows_media || it.is_sent_on(now));
        if self.originals(now, index).any(|original| is_at_work(&self.all[original])) {
            return None;
        }
        self.note_media(now, index);
        Some(index)
    }

    /// The same for a known stream, which is proof, if nothing is in question about `address`. No path may be [a copy](Self::has_copies).
    #[inline]
    pub fn on_settled_media(&mut self, now: Instant, address: SocketAddr) -> Option<usize> {
        let index = self.all.iter().position(|path| path.address == address && path.is_settled(now))?;
        self.note_media(now, index).note_proof(now);
        Some(index)
    }

    #[inline]
    fn note_media(&mut self, now: Instant, index: usize) -> &mut Path {
        if !self.all[index].is_source {
            self.all.iter_mut().enumerate().for_each(|(place, path)| path.is_source = place == index);
            self.source = Some(self.all[index].address);
        }
        let path = &mut self.all[index];
        (self.last_media, path.worked, path.sent) = (now, now, now);
        path
    }

    /// The path at a place that either has just given.
    #[inline]
    pub fn in_place(&mut self, index: usize) -> &mut Path {
        &mut self.all[index]
    }

    /// Whether the party keeps to its best path. One that has only answered there may have chosen another candidate,
    /// unless it `follows_media` and has nowhere else to follow it from.
    pub fn is_kept_to(&self, now: Instant, follows_media: bool) -> bool {
        self.best_index(now).map(|index| &self.all[index]).is_some_and(|path| {
            path.is_sent_on(now) || (follows_media && (path.sent > Instant(0) || self.source.is_none()))
        })
    }

    pub fn at(&self, address: SocketAddr) -> Option<&Path> {
        self.all.iter().find(|path| path.address == address)
    }

    pub fn at_mut(&mut self, address: SocketAddr) -> Option<&mut Path> {
        self.all.iter_mut().find(|path| path.address == address)
    }

    pub fn unvalidated(&mut self) -> impl Iterator<Item = &mut Path> {
        self.all.iter_mut().filter(|path| path.last_mile.echoed().is_none())
    }

    pub fn take_owed_answer(&mut self, address: SocketAddr) -> Option<Vec<u8>> {
        self.all.iter_mut().find(|path| path.address == address)?.signer.as_mut()?.owed_answer.take()
    }

    /// When the party was last heard at `address`, or else zero.
    pub fn heard_at(&self, address: SocketAddr) -> Instant {
        self.at(address).map_or(Instant(0), |path| path.heard)
    }

    /// The path at `address`, if the party's media last came from there.
    pub fn source(&mut self, address: SocketAddr) -> Option<&mut Path> {
        self.source.filter(|&source| source == address)?;
        self.all.iter_mut().find(|path| path.address == address)
    }

    /// The address of the best path, if the party has just sent from there.
    pub fn sends_from(&self, now: Instant) -> Option<SocketAddr> {
        let path = &self.all[self.best_index(now)?];
        (path.is_sent_on(now) && !path.may_be_anothers(now)).then_some(path.address)
    }

    /// The IP address from which the party's media last came.
    pub fn source_ip(&self) -> Option<IpAddr> {
        self.source.map(|address| address.ip().to_canonical())
    }

    /// Whether the party has sent media, and all of it from one IP address.
    pub fn has_kept_its_address(&self) -> bool {
        self.source_ip().is_some_and(|ip| self.all.iter().all(|it| it.is_unused() || it.ip() == ip))
    }

    /// When the party's media last came, or else zero.
    pub fn last_media(&self) -> Instant {
        self.last_media
    }

    /// When the party was last heard at a validated address.
    pub fn last_heard(&self) -> Option<Instant> {
        let validated = self.all.iter().filter(|path| path.last_mile.echoed().is_some());
        validated.map(|path| path.heard.max(self.last_media())).max()
    }

    pub fn round_trip(&self, now: Instant) -> Option<Span> {
        Some(self.all[self.best_index(now)?].round_trip())
    }

    /// The least RTT of all paths to an IP `address`.
    pub fn least_round_trip(&self, address: IpAddr) -> Option<Span> {
        self.all.iter().filter(|it| it.ip() == address).filter_map(|it| it.last_mile.least()).min()
    }

    pub fn age_error(&self, now: Instant, link: Option<Span>) -> Option<Span> {
        Some(self.all[self.best_index(now)?].last_mile.age_error(now, link))
    }

    /// Whether `address` is a path at which the party may not be.
    pub fn is_unproved(&self, now: Instant, address: SocketAddr) -> bool {
        self.all.iter().any(|path| path.address == address && path.may_be_anothers(now))
    }

    /// Whether the party has lately been heard from `address`.
    pub fn is_using(&self, now: Instant, address: SocketAddr) -> bool {
        self.all.iter().any(|path| path.address == address && path.is_owned(now))
    }

    /// The users whose credentials have come from the same address as one that `is_denied`.
    pub fn aliases(&self, is_denied: impl Fn(&UserId) -> bool) -> Vec<UserId> {
        let tainted = self.all.iter().filter(|path| path.users.iter().any(&is_denied));
        tainted.flat_map(|path| path.users.clone()).collect()
    }

    /// Whether an address from which the credential of `user` has come is still in use.
    pub fn has_user(&self, now: Instant, user: Option<UserId>) -> bool {
        let is_hers = |path: &Path| user.is_some_and(|user| path.users.contains(&user));
        self.all.iter().any(|path| is_hers(path) && now < path.checks.1 + CHECK_INTERVAL)
    }

    /// Forgets the addresses from which no credential has come of a user who `may_stay`, and returns them.
    pub fn keep_to(&mut self, may_stay: impl Fn(UserId) -> bool) -> Vec<SocketAddr> {
        self.forget(|path| !path.users.iter().copied().any(&may_stay))
    }

    /// Forgets the addresses on UDP, and returns them.
    pub fn keep_tunnelled(&mut self) -> Vec<SocketAddr> {
        self.forget(|path| !wire::framing::is_tunnelled(path.address))
    }

    fn forget(&mut self, is_gone: impl Fn(&Path) -> bool) -> Vec<SocketAddr> {
        let gone = self.all.iter().filter(|it| is_gone(it)).map(|it| it.address).collect();
        self.all.retain(|it| !is_gone(it));
        gone
    }

    /// Prefetches what a usual packet needs, or `all`.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, all: bool) {
        pass.fetch_part(self, 0..if all { size_of::<Self>() } else { USUAL_BYTES });
        if let Some(pass) = pass.third() {
            self.all.prefetch_rest(pass);
        }
    }

    /// Its address, if it has just one.
    pub fn only_address(&self) -> Option<SocketAddr> {
        if let [only] = &self.all[..] { Some(only.address) } else { None }
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.all.iter().map(|path| path.address)
    }
}
