//! The service's key files.

use daemon::{Problem, secrets};
use wire::{IceKey, Issuer, PublicKey};

use crate::{Config, TurnSetup};

pub struct Keys {
    /// The bearer token.
    pub token: String,
    pub issuer: Issuer,
    pub ice: IceKey,
    pub publisher: PublicKey,
    pub turn_secret: Option<String>,
}

impl Keys {
    pub fn read(config: &Config) -> Result<Self, Problem> {
        let key = |name| secrets::read(&config.keys.join(name));
        Ok(Self {
            token: secrets::read(&config.token_file)?.into(),
            issuer: Issuer::new(&key("issuer.key")?),
            ice: IceKey(key("ice.key")?),
            publisher: PublicKey(key("publisher.pub")?.0),
            turn_secret: TurnSetup::read_secret(&config.keys)?,
        })
    }
}
