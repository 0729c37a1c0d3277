//! Arguments that several commands take.

use std::path::PathBuf;

use daemon::secrets;
#[cfg(feature = "test-rigs")]
use scenario::Scenario;
use wire::{Credential, Deadline, VideoRate};

use crate::outcome::Failure;

/// Where `meshline fleet` puts the directory, unless it is told otherwise.
pub const USUAL_DIRECTORY: &str = "fleet/directory.toml";

/// A scenario, and the world that it is set in.
#[cfg(feature = "test-rigs")]
#[derive(clap::Args)]
pub struct ScenarioFile {
    /// The scenario's file
    scenario: PathBuf,
    /// A folder with sites.csv and rtt.csv, instead of the built-in world
    #[arg(long, value_name = "DIR")]
    world: Option<PathBuf>,
}

#[cfg(feature = "test-rigs")]
impl ScenarioFile {
    pub fn load(&self) -> Result<Scenario, scenario::Error> {
        Scenario::load(&self.scenario, self.world.as_deref())
    }

    pub fn atlas(&self) -> Result<scenario::Atlas, scenario::Error> {
        scenario::Atlas::open(self.world.as_deref())
    }
}

/// A call to write credentials for.
#[derive(clap::Args)]
pub struct NewCall {
    /// Party A's home site
    #[arg(long, value_name = "SITE")]
    pub from: String,
    /// Party B's home site
    #[arg(long, value_name = "SITE")]
    pub to: String,
    /// Let the call carry video as well as audio
    #[arg(long)]
    video: bool,
    /// The most video that each party may send, in kbit/s [default with --video: 1500]
    #[arg(long, value_name = "KBPS")]
    video_kbps: Option<u32>,
    /// The parties use WebRTC, and not the library. They may then use the messages of `clients/js`
    #[arg(long)]
    pub pages: bool,
    /// The greatest age at which a packet is delivered, up to 1500. A geostationary last mile needs 800
    #[arg(long = "deadline-ms", value_name = "MS", default_value = "400")]
    pub deadline: Deadline,
    /// Where to write party A's credential
    a: PathBuf,
    /// Where to write party B's
    b: PathBuf,
}

impl NewCall {
    pub fn video(&self) -> VideoRate {
        self.video_kbps.map_or(if self.video { VideoRate::USUAL } else { VideoRate::NONE }, VideoRate)
    }

    /// A credential has the call's secret in it, so only the file's owner may read it.
    pub fn write(&self, credentials: &[Credential; 2]) -> Result<(), Failure> {
        for (path, credential) in [&self.a, &self.b].into_iter().zip(credentials) {
            secrets::write_private(path, &serde_json::to_string_pretty(credential)?)?;
        }
        Ok(())
    }
}
