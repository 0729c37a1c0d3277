//! Which certificates a cell accepts no more.
//!
//! Stores have no directory, and the directory has no certificates. So each proxy writes a [`Notice`] into the cell: whose
//! certificate it has, and which relays have been removed. The stores put the two together.
//!
//! What a store has learned only grows, since the thief of a certificate can write notices too until he is shut out.
//! A restore takes that from the stores. So each proxy keeps whose certificates the cell has known, and repeats it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tracing::warn;

use super::Client;
use super::contact::Contact;
use super::proto::{KeyValue, Operation, Put, Range, Txn};
use crate::job::REQUEST_TIMEOUT;
use crate::rules::{checked, with_checksum};
use crate::tls::Serial;
use crate::{Role, Tls, keys, note};

/// How often a proxy repeats its notice, for stores that were down or of an earlier version.
const REPEAT: Duration = Duration::from_secs(30);
/// The rest after a write that has failed.
const RETRY: Duration = Duration::from_secs(1);

/// Most certificates that a proxy learns of from other notices, so that a thief can't make its own too large to write.
const MOST_LEARNED: usize = 5_000;
/// The longest serial number (RFC 5280), with a byte for its sign.
const LONGEST_SERIAL: usize = 21;

/// Names a relay from when it is listed until it is removed. `meshline fleet` makes it the serial number of a proxy's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenant(pub u64);

impl Tenant {
    /// That serial number: positive, and with no leading zero.
    pub fn serial(self) -> Serial {
        [&[1][..], &self.0.to_be_bytes()].concat()
    }
}

/// What the directory tells a proxy of who may use its cell.
#[derive(Clone, Debug, PartialEq)]
pub struct Roster {
    /// The proxy itself.
    pub own: Tenant,
    /// All of the cell's proxies.
    pub proxies: Vec<Tenant>,
    /// Every relay that the fleet has removed, with its name.
    pub removed: BTreeMap<Tenant, String>,
}

/// What a proxy or a store knows of the cell's certificates.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    /// The writer's certificate. It does not revoke that, even if a removed relay had a copy.
    pub own: Serial,
    holders: BTreeSet<(Tenant, Serial)>,
    /// Holders that the fleet has removed. Only a proxy's notice has any, and that of 0.3.0 has all removed relays.
    removed: BTreeSet<Tenant>,
    pub revoked: BTreeSet<Serial>,
    /// The holders that were seen with their certificates. The others have one only if `meshline fleet` made it.
    #[serde(default)]
    shown: BTreeSet<(Tenant, Serial)>,
    /// The names of removed holders.
    #[serde(default)]
    names: BTreeMap<Tenant, String>,
}

impl Notice {
    /// Adds these `pairs` of an `other` notice's holders.
    fn learn_holders<'a>(&mut self, other: &Self, pairs: impl Iterator<Item = &'a (Tenant, Serial)>) {
        for pair @ (holder, serial) in pairs {
            self.holders.insert(pair.clone());
            if *serial == other.own || *serial != holder.serial() || other.shown.contains(pair) {
                self.shown.insert(pair.clone());
            }
        }
    }

    /// Adds who has which certificate by an `other` notice, at a proxy.
    fn remember(&mut self, other: &Self) {
        let sound = other.holders.iter().filter(|it| it.1.len() <= LONGEST_SERIAL);
        let (known, new): (Vec<_>, Vec<_>) = sound.partition(|it| self.holders.contains(it));
        let room = MOST_LEARNED.saturating_sub(self.holders.len());
        self.learn_holders(other, known.into_iter().chain(new.into_iter().take(room)));
    }

    /// Brings the notice of a proxy up to date with its `roster`, and with the certificate that it has.
    fn follow(&mut self, roster: &Roster, own: Serial) {
        // These cover a proxy that has never reached the cell.
        self.holders.extend(roster.proxies.iter().map(|&it| (it, it.serial())));
        self.holders.insert((roster.own, own.clone()));
        self.shown.insert((roster.own, own.clone()));
        let named = |&(holder, _): &_| Some((holder, roster.removed.get(&holder)?.clone()));
        self.names = self.holders.iter().filter_map(named).collect();
        (self.own, self.removed) = (own, self.names.keys().copied().collect());
    }

    /// Adds what an `other` notice shows, at a store.
    pub fn learn(&mut self, other: Self) {
        self.learn_holders(&other, other.holders.iter());
        let void = self.holders.iter().filter(|it| other.removed.contains(&it.0) && it.1 != other.own);
        self.revoked.extend(void.map(|it| it.1.clone()).chain(other.revoked));
        self.revoked.remove(&self.own);
        self.names.extend(other.names);
    }

    /// Each removed proxy's name, and whether the certificates that it is known to have are revoked. With none, they are not.
    pub fn verdicts(&self) -> BTreeMap<String, bool> {
        let is_shut_out = |holder: Tenant| {
            let from_holder = self.shown.range((holder, Serial::new())..);
            let mut shown = from_holder.take_while(|it| it.0 == holder).peekable();
            shown.peek().is_some() && shown.all(|it| self.revoked.contains(&it.1))
        };
        self.names.iter().map(|(&holder, name)| (name.clone(), is_shut_out(holder))).collect()
    }

    /// That in the file at `path`, unless it is absent or corrupt.
    pub fn load(path: &Path) -> Option<Self> {
        Self::decode(&fs::read(path).ok()?)
    }

    pub fn save(&self, path: &Path) -> std::io::Result<()> {
        note::replace(path, &self.encode())
    }

    pub fn encode(&self) -> Vec<u8> {
        with_checksum(wire::encode(self))
    }

    /// `None` if it is corrupt.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        wire::decode(checked(bytes)?).ok()
    }

    /// Writes it for the store at this `place`, or else for a proxy.
    pub async fn post(&self, client: &Client, place: Option<usize>) -> Result<(), Status> {
        let put = Operation::Put(Put { key: keys::notice(place), value: self.encode() });
        client.transact(Txn::new(None, [put])).await.map(drop)
    }
}

/// The entries of all notices, as one `node` has them.
pub async fn read_notices(node: &Client) -> Result<Vec<KeyValue>, Status> {
    let [key, end] = keys::notices();
    Ok(node.range(Range { end, ..Range::local(key) }).await?.found)
}

/// Posts a proxy's notice whenever its `role` changes, for ever.
pub async fn announce(tls: Tls, contact: Contact, mut role: watch::Receiver<Role>) {
    let file = |role: &Role| role.mark.as_ref().map(|it| it.with_extension("certificates"));
    let (first_file, mut has_failed) = (file(&role.borrow()), false);
    let saved = spawn_blocking(move || Notice::load(&first_file?)).await;
    let mut notice = saved.ok().flatten().unwrap_or_default();
    for rank in (0..3).cycle() {
        let (present, files) = (role.borrow_and_update().clone(), tls.clone());
        let serial = spawn_blocking(move || files.serial()).await.ok().flatten();
        if let Some((roster, serial)) = present.roster.as_ref().zip(serial) {
            notice.follow(roster, serial.clone());
            let post = contact.with_node(rank, async |nodes| {
                let others = read_notices(&nodes.chosen).await?;
                others.iter().filter_map(|it| Notice::decode(&it.value)).for_each(|it| notice.remember(&it));
                notice.follow(roster, serial);
                notice.post(&nodes.chosen, None).await
            });
            let is_posted = matches!(timeout(REQUEST_TIMEOUT, post).await, Ok(Some(Ok(()))));
            if let Some(file) = file(&present) {
                keep(notice.clone(), file, &mut has_failed).await;
            }
            if !is_posted {
                sleep(RETRY).await;
                continue;
            }
        }
        if let Ok(Err(_closed)) = timeout(REPEAT, role.changed()).await {
            return;
        }
    }
}

/// Saves a proxy's `notice`, and warns unless the last try `has_failed` too.
async fn keep(notice: Notice, file: PathBuf, has_failed: &mut bool) {
    let path = file.clone();
    let outcome = spawn_blocking(move || notice.save(&path)).await.unwrap_or_else(|error| Err(error.into()));
    if let (false, Err(error)) = (std::mem::replace(has_failed, outcome.is_err()), outcome) {
        warn!(file = %file.display(), %error, "this proxy can't save whose certificates its cell has known");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The roster of the proxy `own`, in a cell of those of the proxies 1 to 3 that have not been `removed`.
    fn roster(own: u64, removed: &[u64]) -> Roster {
        let proxies = [1, 2, 3].into_iter().filter(|it| !removed.contains(it)).map(Tenant).collect();
        Roster {
            own: Tenant(own),
            proxies,
            removed: removed.iter().map(|&it| (Tenant(it), it.to_string())).collect(),
        }
    }

    /// The notice of that proxy, which has this certificate, and ran before any was removed.
    fn notice(own: u64, serial: u8, removed: &[u64]) -> Notice {
        let mut notice = Notice::default();
        [&[], removed].iter().for_each(|removed| notice.follow(&roster(own, removed), vec![serial]));
        Notice::decode(&notice.encode()).unwrap()
    }

    fn store(notices: impl IntoIterator<Item = Notice>) -> Notice {
        let mut store = Notice::default();
        notices.into_iter().for_each(|it| store.learn(it));
        store
    }

    fn revoked(notices: impl IntoIterator<Item = Notice>) -> Vec<Serial> {
        store(notices).revoked.into_iter().collect()
    }

    #[test]
    fn a_removed_proxys_certificate_stays_revoked_whatever_is_written_later() {
        let notices = [notice(1, 11, &[]), notice(2, 12, &[]), notice(2, 12, &[1, 9]), notice(1, 11, &[])];
        assert_eq!(revoked(notices), [Tenant(1).serial(), vec![11]]);
    }

    #[test]
    fn a_certificate_that_all_proxies_share_is_not_revoked() {
        assert_eq!(revoked([notice(1, 11, &[]), notice(2, 11, &[1])]), [Tenant(1).serial()]);
    }

    #[test]
    fn a_proxy_that_came_after_a_removal_has_an_emptied_cell_revoke_it_again() {
        let mut late = Notice::default();
        late.remember(&store([notice(1, 11, &[]), notice(2, 12, &[1])]));
        late.follow(&roster(3, &[1]), vec![13]);
        let emptied = store([late]);
        assert_eq!(Vec::from_iter(emptied.revoked.clone()), [Tenant(1).serial(), vec![11]]);
        assert_eq!(emptied.verdicts(), [("1".into(), true)].into());
    }

    #[test]
    fn a_proxy_is_not_called_shut_out_if_it_never_showed_its_certificate_or_shares_it() {
        let verdicts =
            |first| Vec::from_iter(store([first, notice(2, 12, &[1, 3])]).verdicts().into_values());
        assert_eq!(verdicts(notice(1, 11, &[])), [true, false]);
        assert_eq!(verdicts(notice(1, 12, &[])), [false, false]);
    }

    #[test]
    fn a_notice_does_not_grow_with_removed_relays_that_were_no_proxies() {
        let removed = Vec::from_iter([1].into_iter().chain(10..200_000));
        assert_eq!(notice(2, 12, &removed), notice(2, 12, &[1]));
    }

    #[test]
    fn a_thiefs_notice_does_not_make_a_proxys_too_large_to_write() {
        let holders = (10..40_000).map(|it| (Tenant(it), vec![9; 1 + it as usize % 500])).collect();
        let mut honest = notice(2, 12, &[]);
        honest.remember(&Notice { holders, ..Notice::default() });
        honest.follow(&roster(2, &Vec::from_iter([1].into_iter().chain(10..40_000))), vec![12]);
        assert!(honest.encode().len() < 1 << 20 && revoked([honest]).contains(&Tenant(1).serial()));
    }

    proptest::proptest! {
        #[test]
        fn any_bytes_are_a_notice_or_are_passed_over(bytes: Vec<u8>) {
            store(Notice::decode(&with_checksum(bytes))).verdicts();
        }
    }
}
