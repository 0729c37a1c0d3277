//! The fleet's TURN servers, as clients are told of them.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;

use axum::http::Uri;
use daemon::{Problem, read_text};
use wire::{Directory, Floating, IceServer, Member, RelayId, SiteId};

/// What `iceServers` are made from.
pub struct TurnSetup {
    /// The fleet's shared secret.
    pub secret: String,
    /// The URLs of a relay's server, with [fields](Self::FIELDS). One is left out if the relay has no value for a field of it.
    pub urls: Vec<String>,
    /// The relays that serve no TURN.
    pub without: BTreeSet<RelayId>,
    /// The sites that have never answered. Each may be dark, or only behind a firewall.
    pub unheard: BTreeSet<SiteId>,
}

impl TurnSetup {
    /// What is replaced in a URL.
    pub const FIELDS: [&str; 5] = ["{ip}", "{ipv6}", "{web}", "{site}", "{number}"];

    /// The URLs for relays that `meshline fleet --turn` has set up.
    pub const USUAL_URLS: [&str; 5] = [
        "turn:{ip}:3478",
        "turn:{ip}:3478?transport=tcp",
        "turn:{ipv6}:3478",
        "turn:{ipv6}:3478?transport=tcp",
        "turns:{web}?transport=tcp",
    ];

    /// The secret in the `turn.secret` of a `folder`, if it has one.
    pub fn read_secret(folder: &Path) -> Result<Option<String>, Problem> {
        let file = Some(folder.join("turn.secret")).filter(|path| path.exists());
        let text = file.as_deref().map(read_text).transpose()?;
        Ok(text.map(|it| it.trim().to_owned()).filter(|it| !it.is_empty()))
    }

    /// An entry for each of the `relays` that has a URL. A browser rejects a whole list for one that has none.
    /// URLs for UDP have the floating address that comes with a relay, if any does.
    pub(crate) fn servers(
        &self,
        directory: &Directory,
        relays: &[(RelayId, Option<Floating>)],
        username: &str,
    ) -> Vec<IceServer> {
        let credential = turn::password(&self.secret, username);
        let urls = relays.iter().map(|&relay| self.urls_of(directory, relay)).filter(|it| !it.is_empty());
        urls.map(|urls| IceServer { urls, username: username.into(), credential: credential.clone() })
            .collect()
    }

    fn urls_of(&self, directory: &Directory, (relay, floating): (RelayId, Option<Floating>)) -> Vec<String> {
        let site = &directory.sites[&relay.site];
        let member = &site.relays[&relay.index];
        let fill = |url: &String| {
            let is_udp = !url.starts_with("turns:") && !url.contains("transport=tcp");
            let floating = floating.filter(|_| is_udp);
            let values = [
                Some(as_host(floating.map_or(member.address.ip(), |it| it.address))),
                floating.and_then(|it| it.ipv6).or(member.ipv6).map(|ip| as_host(ip.into())),
                tls_authority(member),
                Some(site.name.clone()),
                Some(relay.index.to_string()),
            ];
            Self::FIELDS.iter().zip(&values).try_fold(url.clone(), |url, (field, value)| {
                if url.contains(field) { Some(url.replace(field, value.as_ref()?)) } else { Some(url) }
            })
        };
        self.urls.iter().filter_map(fill).collect()
    }
}

fn as_host(ip: IpAddr) -> String {
    if ip.is_ipv6() { format!("[{ip}]") } else { ip.to_string() }
}

/// The host and port at which a relay has a certificate that browsers trust: those of its `wss:` URL, if that is on its
/// own TCP port. That port serves TURN too.
fn tls_authority(member: &Member) -> Option<String> {
    let url = member.web.as_ref()?.parse::<Uri>().ok().filter(|it| it.scheme_str() == Some("wss"))?;
    let port = Some(url.port_u16().unwrap_or(443)).filter(|&it| Some(it) == member.tcp_port)?;
    Some(format!("{}:{port}", url.host()?))
}

#[cfg(test)]
mod tests {
    use wire::{Identity, Rate, Secret, Site};

    use super::*;

    fn urls(templates: &[&str], web: Option<&str>, tcp_port: Option<u16>) -> Vec<Vec<String>> {
        urls_at(None, templates, web, tcp_port)
    }

    fn urls_at(
        floating: Option<Floating>,
        templates: &[&str],
        web: Option<&str>,
        tcp_port: Option<u16>,
    ) -> Vec<Vec<String>> {
        let member =
            Member::new(([192, 0, 2, 1], 7_400).into(), &Identity::new(&Secret([1; 32])), Rate::ZERO);
        let site = Site::new("london", [(3, Member { web: web.map(Into::into), tcp_port, ..member })].into());
        let directory = Directory::new([(SiteId(0), site)].into(), Rate::ZERO);
        let urls = templates.iter().map(ToString::to_string).collect();
        let setup =
            TurnSetup { secret: "secret".into(), urls, without: BTreeSet::new(), unheard: BTreeSet::new() };
        let servers =
            setup.servers(&directory, &[(RelayId { site: SiteId(0), index: 3 }, floating)], "1:ada");
        servers.into_iter().map(|it| it.urls).collect()
    }

    #[test]
    fn tls_is_offered_where_a_relay_serves_its_web_url_itself() {
        let plain = ["turn:192.0.2.1:3478", "turn:192.0.2.1:3478?transport=tcp"];
        for (web, port, tls) in [
            (Some("wss://a.example.com"), Some(443), Some("turns:a.example.com:443?transport=tcp")),
            (
                Some("wss://a.example.com:8443/x?y"),
                Some(8443),
                Some("turns:a.example.com:8443?transport=tcp"),
            ),
            (Some("wss://proxy.example.com"), Some(7_443), None),
            (Some("ws://a.example.com:443"), Some(443), None),
            (None, Some(443), None),
        ] {
            assert_eq!(
                urls(&TurnSetup::USUAL_URLS, web, port),
                [Vec::from_iter(plain.into_iter().chain(tls))]
            );
        }
    }

    #[test]
    fn only_udp_is_at_a_floating_address() {
        let urls = urls_at("192.0.2.9+2001:db8::9".parse().ok(), &TurnSetup::USUAL_URLS, None, None);
        assert_eq!(
            urls,
            [["turn:192.0.2.9:3478", "turn:192.0.2.1:3478?transport=tcp", "turn:[2001:db8::9]:3478"]]
        );
    }

    #[test]
    fn a_relay_without_any_url_is_left_out() {
        assert!(urls(&["turn:{ipv6}"], None, None).is_empty());
        assert_eq!(urls(&["turn:{site}-{number}"], None, None), [["turn:london-3"]]);
    }
}
