//! The dashboard of a world that is up, in which a visitor may cause faults and place calls.

use anyhow::Result;
use daemon::admin::Console;
use dashboard::{Dashboard, Playground};
use wire::{Credential, VideoRate};

use super::Handle;

pub fn serve(lab: &Handle) -> Result<Dashboard> {
    let console = Console::open(&lab.dir().join("directory.toml"), None)?;
    Ok(Dashboard::start(lab.dashboard_address(), console, Some(Box::new(lab.clone())))?)
}

impl Playground for Handle {
    fn fault(&self, line: &str) -> Result<String, String> {
        Handle::fault(self, line).map(|blow| blow.to_string()).map_err(|error| format!("{error:#}"))
    }

    fn call(&self, from: &str, to: &str) -> Result<[Credential; 2], String> {
        Handle::call(self, from, to, VideoRate::USUAL, wire::Deadline::USUAL, true)
            .map_err(|error| format!("{error:#}"))
    }
}
