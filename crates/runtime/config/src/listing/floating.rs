//! Validates the floating addresses of a directory file.

use std::collections::BTreeMap;
use std::net::IpAddr;

use wire::Floating;

use super::check::each;
use super::format::{File, Relay, Site};
use crate::Problem;
use crate::document::Document;

pub(super) fn check(document: &Document, file: &File) -> Result<(), Problem> {
    let relays = || file.site.iter().flat_map(|site| site.relay.iter().map(move |relay| (&**site, relay)));
    if relays().all(|(_, relay)| relay.floating.is_empty()) {
        return Ok(());
    }
    let mut owners: BTreeMap<IpAddr, (&Site, u8)> = BTreeMap::new();
    for (site, relay) in relays() {
        let own = [Some(relay.address.ip()), relay.ipv6.map(IpAddr::V6), relay.private];
        owners.extend(own.into_iter().flatten().map(|ip| (ip, (site, relay.number))));
    }
    for (place, site) in file.site.iter().enumerate() {
        each(&format!("site.{place}.relay"), &site.relay, |key, relay| {
            let refuse =
                |what: String, remedy| Err(document.problem(&format!("{key}.floating"), what, remedy));
            if let Some((what, remedy)) = misfit(relay) {
                return refuse(what, remedy);
            }
            for ip in relay.floating.iter().flat_map(|it| it.ips()) {
                if let Some((site, number)) = owners.insert(ip, (site, relay.number)) {
                    let what = format!("{ip} can't float, since {}/{number} has it already", site.name);
                    return refuse(what, "give a spare address of the site's network, on one relay only");
                }
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Why this relay can't have the floating addresses that it lists, and the remedy.
fn misfit(relay: &Relay) -> Option<(String, &'static str)> {
    let first = relay.floating.first()?;
    let is_foreign = |it: &&Floating| {
        it.address.is_ipv4() != relay.address.is_ipv4() || it.ipv6.is_some() && relay.ipv6.is_none()
    };
    if let Some(foreign) = relay.floating.iter().find(is_foreign) {
        let what = format!("{foreign} is not of the families of the relay's own addresses");
        Some((what, "begin with the family of `address`, and add `+IPV6` only if the relay has `ipv6`"))
    } else if relay.floating.len() > Floating::MOST_PER_RELAY {
        Some((format!("a relay can have {} floating addresses", Floating::MOST_PER_RELAY), "two are usual"))
    } else if relay.ephemeral {
        let what =
            format!("{first} would leave the fleet with this ephemeral relay, and its calls would end");
        Some((what, "give floating addresses only to hosts that stay"))
    } else {
        None
    }
}
