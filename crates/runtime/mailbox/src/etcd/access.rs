//! Which certificates a cell accepts no more.
//!
//! Stores have no directory, and the directory has no certificates. So each proxy writes a [`Notice`] into the cell: whose
//! certificate it has, and which relays have been removed. The stores put the two together.
//!
//! What a store has learned only grows, since the thief of a certificate can write notices too until he is shut out.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::Client;
use super::contact::Contact;
use super::proto::{Operation, Put, Txn};
use crate::job::REQUEST_TIMEOUT;
use crate::rules::{checked, with_checksum};
use crate::tls::Serial;
use crate::{Role, Tls, keys};

/// How often a proxy repeats its notice, for stores that were down or of an earlier version.
const REPEAT: Duration = Duration::from_secs(30);
/// The rest after a write that has failed.
const RETRY: Duration = Duration::from_secs(1);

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
    /// Every relay that the fleet has removed.
    pub removed: BTreeSet<Tenant>,
}

/// What a proxy or a store knows of the cell's certificates.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    /// The writer's certificate. It does not revoke that, even if a removed relay had a copy.
    pub own: Serial,
    holders: BTreeSet<(Tenant, Serial)>,
    removed: BTreeSet<Tenant>,
    pub revoked: BTreeSet<Serial>,
}

impl Notice {
    /// That of a proxy which has this certificate.
    fn of(roster: &Roster, own: Serial) -> Self {
        // These cover a proxy that has never reached the cell.
        let issued = roster.proxies.iter().map(|&it| (it, it.serial()));
        let holders = issued.chain([(roster.own, own.clone())]).collect();
        Self { own, holders, removed: roster.removed.clone(), revoked: BTreeSet::new() }
    }

    /// Adds what an `other` notice shows.
    pub fn learn(&mut self, other: Self) {
        self.holders.extend(other.holders);
        let void = self.holders.iter().filter(|it| other.removed.contains(&it.0) && it.1 != other.own);
        self.revoked.extend(void.map(|it| it.1.clone()).chain(other.revoked));
        self.revoked.remove(&self.own);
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

/// Posts a proxy's notice whenever its `role` changes, for ever.
pub async fn announce(tls: Tls, contact: Contact, mut role: watch::Receiver<Role>) {
    for rank in (0..3).cycle() {
        let (roster, files) = (role.borrow_and_update().roster.clone(), tls.clone());
        let serial = tokio::task::spawn_blocking(move || files.serial()).await.ok().flatten();
        if let Some(notice) = roster.zip(serial).map(|(roster, serial)| Notice::of(&roster, serial)) {
            let post = contact.with_node(rank, async |nodes| notice.post(&nodes.chosen, None).await);
            if !matches!(timeout(REQUEST_TIMEOUT, post).await, Ok(Some(Ok(())))) {
                sleep(RETRY).await;
                continue;
            }
        }
        if let Ok(Err(_closed)) = timeout(REPEAT, role.changed()).await {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The notice of the proxy `own`, which has this certificate, in a cell of the proxies 1 to 3.
    fn notice(own: u64, serial: u8, removed: &[u64]) -> Notice {
        let (proxies, removed) =
            ([1, 2, 3].map(Tenant).into(), removed.iter().copied().map(Tenant).collect());
        Notice::decode(&Notice::of(&Roster { own: Tenant(own), proxies, removed }, vec![serial]).encode())
            .unwrap()
    }

    fn revoked(notices: impl IntoIterator<Item = Notice>) -> Vec<Serial> {
        let mut store = Notice::default();
        notices.into_iter().for_each(|it| store.learn(it));
        store.revoked.into_iter().collect()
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

    proptest::proptest! {
        #[test]
        fn any_bytes_are_a_notice_or_are_passed_over(bytes: Vec<u8>) {
            revoked(Notice::decode(&with_checksum(bytes)));
        }
    }
}
