//! The one relay in each site that speaks for it: it publishes the site's link state, and keeps the
//! ledgers of the site's relays and of its links out.
//!
//! Nobody is elected. The steward is the heaviest relay that answers, and all that it knows is soft
//! state that a successor hears again. No call's media, and no repair, ever waits for it.

mod legacy;
mod priority;
mod sharing;

use std::collections::BTreeSet;

use routing::{Ask, Books, Claims, Condition, REFRESH, Reading, Resource, Row, Standing, Survey};
use wire::{Identity, Instant, RelayId, SiteId, Span};

use self::legacy::Legacy;
use self::priority::{Priority, Turn};
pub(crate) use self::sharing::Sharing;
use crate::neighbours::Tier;
use crate::outputs::Outputs;
use crate::parts::Control;
use crate::signal::{Local, Signal};
use crate::view::View;
use crate::{Ledger, Notice, Steering};

/// Until every edge has had two chances to repeat its claims, a new steward grants only by its [`Legacy`].
const REHEARING: Span = Span(REFRESH.0 * 11 / 5);

/// It publishes nothing for this long, so that a moment's false suspicion makes no second voice.
const HESITATION: Span = Span::from_millis(300);

/// Editions are at least this far apart, however fast links change.
const LEAST_GAP: Span = Span::from_millis(20);

/// Every steward checks the signature of every edition. So after a few in a row, each costs a site this
/// long for each site that hears it, and no storm can send a steward over 500 a second.
const BUSY_GAP_PER_SITE: Span = Span::from_millis(2);
const EDITIONS_IN_A_ROW: u64 = 4;

/// News is sent again this soon, in case the failure that it tells of swallowed it.
const ECHO: Span = Span::from_millis(300);

/// Without news, a site publishes each second, or less often in a large world: at this cost for each site.
const QUIET_GAP: Span = Span::from_secs(1);
const QUIET_GAP_PER_SITE: Span = Span::from_millis(25);

pub(crate) struct Steward {
    identity: Identity,
    office: Option<Office>,
    legacy: Legacy,
}

struct Office {
    since: Instant,
    survey: Survey,
    books: Books,
    priority: Priority,
    /// The highest edition of this site's row that another site is known to hold.
    known_edition: u64,
    /// No edition is published before this.
    paced_until: Instant,
    /// Until then it keeps its editions to itself.
    mute_until: Instant,
    /// When those that were published will have been paid for.
    paid_by: Instant,
    next_edition: Instant,
    has_news: bool,
    has_published: bool,
    next_sweep: Instant,
}

impl Steward {
    pub fn new(identity: Identity) -> Self {
        Self { identity, office: None, legacy: Legacy::default() }
    }

    pub fn is_in_office(&self) -> bool {
        self.office.is_some()
    }

    pub fn is_rehearing(&self, now: Instant) -> bool {
        self.office.as_ref().is_some_and(|office| now < office.since + REHEARING)
    }

    /// Takes office or leaves it, as the health of this site's other relays dictates.
    pub fn review(&mut self, now: Instant, cx: &mut Control) {
        let in_office = cx.neighbours.steward(now) == cx.view.me;
        if in_office != self.is_in_office() {
            self.bequeath(now, cx);
            self.office = in_office.then(|| Office::new(now, cx));
            cx.out.notice(Notice::Steward { in_office });
        }
    }

    /// This relay was paused or cut off, so another may have granted room meanwhile.
    pub fn start_over(&mut self, now: Instant, cx: &Control) {
        if let Some(office) = &mut self.office {
            *office = Office::new(now, cx);
        }
        self.legacy.forget();
    }

    /// A mate that is steward, or was until now, has said which ledgers are tight.
    pub fn on_legacy(&mut self, now: Instant, tight: BTreeSet<Resource>) {
        self.legacy.hear(now, tight);
    }

    /// Says the same to whoever may be next, if it knows.
    fn bequeath(&mut self, now: Instant, cx: &mut Control) {
        if !self.is_rehearing(now)
            && let Some(office) = &mut self.office
        {
            office.books.find_tight(&cx.view.directory, &cx.view.table);
            self.legacy.leave(now, cx, office.books.tight());
        }
    }

    pub fn on_readings(&mut self, now: Instant, cx: &mut Control, gateway: RelayId, readings: &[Reading]) {
        let Some(office) = &mut self.office else { return };
        for &reading in readings {
            for other in office.survey.record(now, gateway, reading) {
                cx.out.tell(other, Signal::Local(Local::Look(reading.far)));
            }
        }
        office.survey(now, cx);
    }

    /// Whether `row` is a mate's idea of this site's links, which this steward knows better. It is outbid.
    pub fn overrules(&mut self, now: Instant, cx: &Control, row: &Row) -> bool {
        let knows_better =
            row.site == cx.view.me.site && self.office.as_ref().is_some_and(|it| it.has_published);
        if knows_better {
            self.on_outdated(now, row.edition);
        }
        knows_better
    }

    pub fn on_outdated(&mut self, now: Instant, edition: u64) {
        // No honest edition gets near the top of the range, and one that did could never be outbid.
        if let Some(office) =
            self.office.as_mut().filter(|office| (office.known_edition..1 << 48).contains(&edition))
        {
            office.known_edition = edition;
            office.hurry(now);
        }
    }

    /// An ask that can't be answered yet is ignored; the edge asks again.
    pub fn on_ask(&mut self, now: Instant, cx: &mut Control, edge: RelayId, ask: Ask) {
        let (is_rehearing, site) = (self.is_rehearing(now), cx.view.me.site);
        let Some(Office { since, books, priority, .. }) = &mut self.office else { return };
        if books.is_overtaken(&ask) {
            return;
        }
        let mut is_safe =
            |tight| books.is_safe_unheard(&ask, site, tight, &cx.view.directory, &cx.view.table);
        if is_rehearing && !self.legacy.tight(*since).is_some_and(&mut is_safe) {
            return;
        }
        let short = books.ask(now, &ask, site, &cx.view.directory, &cx.view.table).err();
        let turn = priority.review(now, &ask, short.unwrap_or_default(), books, cx);
        if !matches!(turn, Turn::Now) {
            books.withdraw(&ask);
        }
        if !is_rehearing && self.legacy.is_news(books.tight()) {
            self.legacy.leave(now, cx, books.tight());
        }
        match turn {
            Turn::Now => cx.out.tell(edge, Signal::Answer { ask, short: Vec::new() }),
            Turn::Never(short) => cx.out.tell(edge, Signal::Answer { ask, short }),
            Turn::Later => {}
        }
    }

    /// One of this site's links has failed, or has come back.
    pub fn on_upheaval(&mut self, now: Instant, from: SiteId, to: SiteId) {
        if let Some(office) = &mut self.office {
            office.priority.on_link_change(now, Resource::Link(from, to));
        }
    }

    pub fn on_withdraw(&mut self, ask: &Ask) {
        if let Some(office) = &mut self.office {
            office.books.withdraw(ask);
        }
    }

    pub fn on_claims(&mut self, now: Instant, cx: &Control, edge: RelayId, claims: Claims) {
        if let Some(office) = &mut self.office {
            office.books.claim(now, cx.view.me.site, edge, claims, &cx.view.directory);
        }
    }

    pub fn tick(&mut self, now: Instant, cx: &mut Control) {
        self.review(now, cx);
        if self.legacy.is_due(now) {
            self.bequeath(now, cx);
        }
        let Some(office) = &mut self.office else { return };
        // Its trunks will come back one by one, and it must not speak of the rest meanwhile.
        if cx.neighbours.is_alone() {
            office.mute_until = now + HESITATION;
        }
        office.survey(now, cx);
        if now >= office.next_sweep {
            office.next_sweep = now + REFRESH / 2;
            office.books.expire(now, cx.view.me.site, &cx.view.directory);
        }
        let gateways = |far: SiteId| cx.links.get(far).map(|link| &link.near);
        office.books.limit_by_gateways(cx.view.me.site, gateways, &cx.view.directory, &cx.view.table);
    }

    pub fn deadline(&self) -> Instant {
        self.office
            .as_ref()
            .map_or(Instant::NEVER, |office| office.next_edition.min(office.survey.deadline()))
    }

    /// Sends this site's row to every other steward, if an edition is due.
    pub fn publish(&mut self, now: Instant, cx: &mut Control, sharing: &mut Sharing) {
        if let Some(office) = self.office.as_mut().filter(|office| now >= office.survey.deadline()) {
            office.survey(now, cx);
        }
        let Some(office) = self.office.as_mut().filter(|office| now >= office.next_edition) else { return };
        let sites: Vec<SiteId> = cx.view.directory.sites.keys().copied().collect();
        let quiet_gap = QUIET_GAP.max(QUIET_GAP_PER_SITE * sites.len() as u64);
        let busy_gap = BUSY_GAP_PER_SITE * sites.len() as u64;
        office.paid_by = office.paid_by.max(now) + busy_gap;
        office.paced_until = (now + LEAST_GAP).max(office.paid_by - busy_gap * (EDITIONS_IN_A_ROW - 1));
        let has_news = std::mem::take(&mut office.has_news);
        office.next_edition = now + if has_news { ECHO } else { quiet_gap };

        let site = cx.view.me.site;
        let edition = Row::edition_after(cx.view.table.edition(site).max(office.known_edition), cx.view.me);
        office.has_published = true;
        let mut row = Row { site, edition, links: office.survey.conditions() };
        for (far, link) in (0..=u8::MAX).map(SiteId).zip(&mut row.links) {
            match link.standing {
                // Nobody measures a link or a site that has left the directory.
                _ if link.works() && !cx.view.directory.has_link(site, far) => *link = Condition::DOWN,
                Standing::Unknown => *link = cx.view.table.said(site, far),
                Standing::Unsettled if cx.view.policy.steering == Steering::Naive => {
                    link.standing = Standing::Up
                }
                _ => {}
            }
        }
        // If the fault is this relay's own, its mates have another steward, who knows better. The row is not even
        // kept, since a sibling's next digest would fetch it.
        if now < office.mute_until || cx.neighbours.is_alone() {
            office.next_edition = office.mute_until.max(office.paced_until);
            return;
        }
        sharing.learn(now, cx, &row);
        let row = wire::encode(&row);
        let signature = self.identity.sign(&row);
        let tell = if has_news { Outputs::tell_steward } else { Outputs::tell_steward_directly };
        for other in sites.into_iter().filter(|&other| other != site) {
            tell(cx.out, other, Signal::Edition { row: row.clone(), signature: signature.clone() });
        }
    }

    pub fn ledgers(&self, view: &View) -> Vec<Ledger> {
        let balances =
            self.office.iter().flat_map(|office| office.books.balances(&view.directory, &view.table));
        let ledger = |balance: routing::Balance| Ledger {
            to: match balance.resource {
                Resource::Site(_) => None,
                Resource::Link(_, to) => Some(view.directory.site_name(to).to_owned()),
            },
            capacity_mbps: balance.capacity.as_mbps(),
            primary_mbps: balance.primary.as_mbps(),
            peak_mbps: balance.peak.as_mbps(),
        };
        balances.map(ledger).collect()
    }
}

impl Office {
    fn new(now: Instant, cx: &Control) -> Self {
        Self {
            since: now,
            survey: last_survey(now, cx),
            books: Books::default(),
            priority: Priority::default(),
            known_edition: 0,
            paced_until: now,
            mute_until: now,
            paid_by: now,
            next_edition: now + HESITATION,
            has_news: false,
            has_published: false,
            next_sweep: now,
        }
    }

    fn survey(&mut self, now: Instant, cx: &Control) {
        // What a relay reads while it is cut off says nothing of the links.
        if cx.neighbours.is_alone() {
            return self.survey = last_survey(now, cx);
        }
        // A relay that loses packets sees that loss on every link, and takes all its mates for lossy too.
        let tier = |relay| cx.neighbours.tier(now, relay);
        let may_be_sick = !cx.neighbours.mates.iter().any(|&mate| tier(mate).is_sound());
        let credit = |gateway, seen: Condition| match tier(gateway) {
            // It also misses their answers for a moment, which must not leave its own readings as the only ones.
            Tier::Silent if may_be_sick && now < cx.neighbours.given_up_at(gateway) => Some(1),
            Tier::Silent | Tier::Down => None,
            _ if gateway == cx.view.me && may_be_sick && seen.is_lossy() => Some(2),
            tier => Some(u8::from(tier == Tier::Lossy)),
        };
        if self.survey.update(now, credit, |far| cx.view.directory.capacity(cx.view.me.site, far)) {
            self.hurry(now);
        }
    }

    fn hurry(&mut self, now: Instant) {
        let earliest = now.max(self.paced_until).max(self.since + HESITATION);
        (self.next_edition, self.has_news) = (self.next_edition.min(earliest), true);
    }
}

/// A survey that carries on from the site's last published row.
fn last_survey(now: Instant, cx: &Control) -> Survey {
    Survey::resume(now, cx.view.table.rows().get(cx.view.me.site.index()).unwrap_or(&Row::default()))
}
