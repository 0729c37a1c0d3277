//! The dashboard of a world that is up, in which a visitor may cause faults and place calls.

use std::time::Duration;

use anyhow::Result;
use daemon::admin::Console;
use dashboard::{Dashboard, Playground, TurnServer};

use super::Handle;
use crate::time;

/// A credential is only needed to begin: an allocation outlives it.
const CREDENTIAL_LIFE_S: u64 = 3_600;

pub fn serve(lab: &Handle) -> Result<Dashboard> {
    let console = Console::open(&lab.dir().join("directory.toml"), None)?;
    Ok(Dashboard::start(lab.dashboard_address(), console, Some(Box::new(lab.clone())))?)
}

impl Playground for Handle {
    fn fault(&self, line: &str) -> Result<String, String> {
        Handle::fault(self, line).map(|blow| blow.to_string()).map_err(|error| format!("{error:#}"))
    }

    fn turn_server(&self, site: &str) -> Option<TurnServer> {
        let cluster = self.cluster();
        let relay = cluster.relays.into_iter().find(|relay| relay.site == site && relay.running)?;
        let username = format!("{}:dashboard", Duration::from(time::wall()).as_secs() + CREDENTIAL_LIFE_S);
        let credential = turn::password(&cluster.turn_secret, &username);
        Some(TurnServer { relay: relay.name, urls: format!("turn:{}", relay.turn), username, credential })
    }
}
