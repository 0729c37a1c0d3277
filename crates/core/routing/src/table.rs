//! Every relay's copy of the world's link state: one row for each site, written only by that site.

use serde::{Deserialize, Serialize};
use wire::{Path, RelayId, SiteId, Span};

use crate::{Condition, Reading, Standing};

/// What one site says of its links.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// Who says so.
    pub site: SiteId,
    /// Grows with each edition. It is 0 until the site has been heard from.
    pub edition: u64,
    /// By the far site's number.
    pub links: Vec<Condition>,
}

impl Row {
    /// The edition that `author` writes after `last`. Two relays that both take themselves for the steward
    /// never write the same one, so a difference is never applied to a row that it was not taken from.
    pub fn edition_after(last: u64, author: RelayId) -> u64 {
        (last | u64::from(u8::MAX)).saturating_add(1 + u64::from(author.index))
    }
}

/// The difference between two editions of a row, which is how link state travels inside a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    site: SiteId,
    base: u64,
    edition: u64,
    /// The links that changed.
    pub links: Vec<(SiteId, Condition)>,
}

impl Delta {
    /// Whether it is the next step for one who holds this `edition` of `site`'s row.
    pub fn follows(&self, site: SiteId, edition: u64) -> bool {
        (self.site, self.base) == (site, edition)
    }
}

/// A link that changed in a way that a choice of path depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    /// Its near and far site.
    pub link: (SiteId, SiteId),
    /// What it was.
    pub was: Condition,
    /// What it is.
    pub is: Condition,
}

/// The rows.
#[derive(Clone, Debug, Default)]
pub struct Table {
    rows: Vec<Row>,
    version: u64,
    changes: Vec<Change>,
}

impl Table {
    /// A table that knows nothing yet of the sites numbered below `sites`.
    pub fn new(sites: usize) -> Self {
        let mut table = Self::default();
        table.grow(sites);
        table
    }

    /// Makes room for new sites.
    pub fn grow(&mut self, sites: usize) {
        let blank = |site| Row { site: SiteId(site as u8), ..Row::default() };
        self.rows.extend((self.rows.len()..sites).map(blank));
        self.version += 1;
    }

    /// Changes whenever a path might, so that what is worked out from the table can be kept until then.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Every row, by site.
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    /// The edition held of `site`'s row.
    pub fn edition(&self, site: SiteId) -> u64 {
        self.rows.get(site.index()).map_or(0, |row| row.edition)
    }

    /// What `from` says of its link to `to`.
    pub fn said(&self, from: SiteId, to: SiteId) -> Condition {
        self.rows.get(from.index()).and_then(|row| row.links.get(to.index())).copied().unwrap_or_default()
    }

    /// The link as media should see it: bad news from either end counts, whichever arrives first.
    pub fn link(&self, from: SiteId, to: SiteId) -> Condition {
        let mut link = self.said(from, to);
        match self.said(to, from).standing {
            Standing::Down => link.standing = Standing::Down,
            Standing::Unsettled if link.works() => link.standing = Standing::Unsettled,
            _ => {}
        }
        link
    }

    /// One way along `path`.
    pub fn delay(&self, path: &Path) -> Span {
        path.links().map(|(from, to)| self.said(from, to).delay()).sum()
    }

    /// Whether `row` says anything that can't wait.
    pub fn is_urgent(&self, row: &Row) -> bool {
        let mut links = (0..=u8::MAX).map(SiteId).zip(&row.links);
        links.any(|(far, &is)| {
            let before = self.said(row.site, far);
            Reading::is_news(is, before) && !Reading::can_wait(is, before, self.rows.len())
        })
    }

    /// Takes a whole row if it is news, and returns the difference that it made.
    pub fn insert(&mut self, row: &Row) -> Option<Delta> {
        let held = self.rows.get(row.site.index()).filter(|held| held.edition < row.edition)?;
        let far_sites = (0..=u8::MAX).map(SiteId).take(row.links.len().max(held.links.len()));
        let links = far_sites
            .map(|far| (far, row.links.get(far.index()).copied().unwrap_or_default()))
            .filter(|&(far, link)| link != self.said(row.site, far))
            .collect();
        let delta = Delta { site: row.site, base: held.edition, edition: row.edition, links };
        self.apply(&delta);
        Some(delta)
    }

    /// Takes a difference. It returns false if an earlier one was missed, and the whole row is needed.
    pub fn apply(&mut self, delta: &Delta) -> bool {
        let sites = self.rows.len();
        let Some(row) = self.rows.get_mut(delta.site.index()) else { return true };
        if row.edition != delta.base {
            return row.edition >= delta.edition;
        }
        row.edition = delta.edition;
        for &(far, is) in &delta.links {
            if row.links.len() <= far.index() {
                row.links.reserve_exact(sites.saturating_sub(row.links.len()));
                row.links.resize(far.index() + 1, Condition::default());
            }
            let was = std::mem::replace(&mut row.links[far.index()], is);
            if (was.standing, was.shed, was.delay(), was.badness())
                != (is.standing, is.shed, is.delay(), is.badness())
            {
                self.version += 1;
                if was.standing != Standing::Unknown || !is.works() || is.shed > 0 {
                    self.changes.push(Change { link: (delta.site, far), was, is });
                }
            }
        }
        true
    }

    /// The changes since this was last called, but for load, and for links that were simply found working.
    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }
}

impl Change {
    /// Whether calls on the link may have to leave it now. Lesser changes wait for their next review.
    pub fn is_for_the_worse(&self) -> bool {
        !self.is.works()
            || self.is.shed != self.was.shed
            || (self.is.badness() > self.was.badness() && Reading::is_news(self.is, self.was))
    }
}

#[cfg(test)]
impl Table {
    /// A table with these (site, site, one-way milliseconds) links up in both directions.
    pub(crate) fn of(sites: usize, links: &[(u8, u8, u64)]) -> Self {
        let mut table = Self::new(sites);
        for &(a, b, millis) in links {
            let link = Condition::up(Span::from_millis(millis), 0.0, 0.0);
            table.set(a, b, link);
            table.set(b, a, link);
        }
        table
    }

    pub(crate) fn set(&mut self, from: u8, to: u8, link: Condition) {
        let (site, base) = (SiteId(from), self.edition(SiteId(from)));
        self.apply(&Delta { site, base, edition: base + 1, links: vec![(SiteId(to), link)] });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(edition: u64, millis: [u64; 2]) -> Row {
        let links = millis.map(|ms| Condition::up(Span::from_millis(ms), 0.0, 0.0)).to_vec();
        Row { site: SiteId(2), edition, links }
    }

    #[test]
    fn a_relay_that_misses_a_delta_knows_that_it_needs_the_row() {
        let (mut steward, mut member) = (Table::new(3), Table::new(3));
        let [first, second, third] =
            [row(1, [10, 20]), row(2, [11, 20]), row(5, [11, 25])].map(|row| steward.insert(&row).unwrap());
        assert_eq!(second.links.len(), 1);

        assert!(member.apply(&first));
        assert!(!member.apply(&third));
        assert_eq!(member.rows()[2], row(1, [10, 20]));

        member.insert(&steward.rows()[2]);
        assert!(member.apply(&second), "an old delta is harmless");
        assert_eq!(member.rows(), steward.rows());
        assert_eq!(member.insert(&row(4, [1, 1])), None);
    }

    #[test]
    fn a_link_is_down_when_either_end_says_so() {
        let mut table = Table::of(2, &[(0, 1, 30)]);
        table.set(1, 0, Condition::DOWN);
        assert!(table.said(SiteId(0), SiteId(1)).works());
        assert!(!table.link(SiteId(0), SiteId(1)).works());
    }
}
