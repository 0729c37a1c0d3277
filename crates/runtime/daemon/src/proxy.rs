//! A relay as the proxy of mailbox cells.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};
use mailbox::{Epoch, Mailbox, Role, Roster, Tenant};
use serde::{Deserialize, Serialize};
use wire::CellId;

use crate::Problem;
use crate::settings::Settings;
use crate::spread::disk::mark_file;
use config::Proxy;
use config::preamble;

/// What a proxy sees of a cell's losses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CellEpoch {
    /// The cell, by its first number.
    pub cell: CellId,
    /// The name of its epoch, in 16 hexadecimal digits. That of a later epoch sorts later.
    pub epoch: String,
    /// Whether it tells even new calls that it may have lost mail, until `meshline renew` is run.
    pub is_in_doubt: bool,
    /// How long ago the proxy saw that. A relay of 0.2.0 does not say.
    pub age_ms: Option<u64>,
}

impl CellEpoch {
    /// Whether the cell has recorded a loss. Until it has, each proxy judges its founding by its own clock.
    pub fn follows_a_loss(&self) -> bool {
        // The first four digits count the losses.
        !self.epoch.starts_with("0000")
    }
}

pub(crate) fn open_mailboxes(settings: &Settings) -> Result<BTreeMap<CellId, Mailbox>, Problem> {
    let open = |Proxy { cell, store }: &Proxy| {
        let what = |error| format!("cannot open the mailbox of cell {}: {error}", cell.0);
        let mailbox = Mailbox::open_as(store, role(settings, *cell))
            .map_err(|error| Problem::new(what(error), "check its [[mailbox]] table"))?;
        Ok((*cell, mailbox))
    };
    settings.config.mailbox.iter().map(open).collect()
}

pub(crate) fn role(settings: &Settings, cell: CellId) -> Role {
    let (directory, top) = (&settings.listing.directory, settings.signed.top());
    let listed = directory.cells.get(&cell).filter(|it| it.proxies.contains(&settings.id));
    let renewed = directory.renewals.get(&cell).map(|it| it.epoch);
    // A revocation is for good, and a draft's removals may never be published.
    let is_published = settings.is_whole && settings.signed.version().serial > 0;
    let removed =
        if is_published { config::record::removed_relays(top, directory) } else { Default::default() };
    let roster = listed.map(|cell| Roster {
        own: tenant(&directory.unique_name(settings.id)),
        proxies: cell.proxies.iter().map(|&it| tenant(&directory.unique_name(it))).collect(),
        removed: removed.into_iter().map(|it| (tenant(&it), it)).collect(),
    });
    Role {
        mark: Some(mark_file(&settings.config.directory, cell)),
        voters: listed.map(|it| it.proxies.len()),
        is_renewed: renewed.is_some(),
        witnessed: renewed.or(preamble::witnessed_epochs(top).remove(&cell)).map(Epoch),
        roster,
    }
}

/// How cells know the relay with this [unique name](wire::Directory::unique_name).
pub fn tenant(unique_name: &str) -> Tenant {
    let hash = digest(&SHA256, unique_name.as_bytes());
    Tenant(u64::from_be_bytes(*hash.as_ref().first_chunk().expect("32 bytes")))
}

/// The `mailboxes` of which the directory makes this relay a proxy. Its file may still name others.
pub(crate) fn listed<'a>(
    settings: &Settings,
    mailboxes: &'a BTreeMap<CellId, Mailbox>,
) -> impl Iterator<Item = (CellId, &'a Mailbox)> {
    let cells = settings.listing.directory.cells.iter().filter(|(_, it)| it.proxies.contains(&settings.id));
    cells.filter_map(|(cell, _)| Some((*cell, mailboxes.get(cell)?)))
}

pub(crate) fn epochs(settings: &Settings, mailboxes: &BTreeMap<CellId, Mailbox>) -> Vec<CellEpoch> {
    let directory = &settings.listing.directory;
    let epoch = |(cell, mailbox): (CellId, &Mailbox)| {
        let (history, age) = mailbox.history_and_age()?;
        let is_in_doubt = history.is_in_doubt(directory.cell_named(directory.present_number(cell)).1);
        let (epoch, age_ms) = (format!("{:016x}", history.epoch.0), Some(age.as_millis() as u64));
        Some(CellEpoch { cell, epoch, is_in_doubt, age_ms })
    };
    listed(settings, mailboxes).filter_map(epoch).collect()
}
