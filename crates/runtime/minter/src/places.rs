//! Finds the site that is nearest to a position.

use wire::{Directory, SiteId};

/// The position of a site that has none.
const NOWHERE: (f64, f64) = (0.0, 0.0);

/// The sites that can be homes, each as a unit vector from the Earth's centre. The nearest has the greatest dot product,
/// so a search needs no trigonometry for each site.
#[derive(Default)]
pub struct Places(Vec<(SiteId, [f64; 3])>);

impl Places {
    /// Drained sites are left out, unless there are no others.
    pub fn of(directory: &Directory) -> Self {
        let placed = directory.sites.iter().filter(|(_, it)| it.position != NOWHERE && !it.relays.is_empty());
        let (drained, others): (Vec<_>, Vec<_>) = placed
            .map(|(&id, it)| (id, vector(it.position)))
            .partition(|(id, _)| directory.drained.has_site(*id));
        Self(if others.is_empty() { drained } else { others })
    }

    /// The `position` is in degrees north and east.
    pub fn nearest(&self, position: (f64, f64)) -> Option<SiteId> {
        let [x, y, z] = vector(position);
        let products = self.0.iter().map(|&(id, it)| (it[0] * x + it[1] * y + it[2] * z, id));
        products.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, id)| id)
    }
}

fn vector((north, east): (f64, f64)) -> [f64; 3] {
    let (north, east) = (north.to_radians(), east.to_radians());
    [north.cos() * east.cos(), north.cos() * east.sin(), north.sin()]
}
