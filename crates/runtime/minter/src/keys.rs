//! The service's key files.

use daemon::{Problem, read_text, secrets};
use wire::{IceKey, Issuer, PublicKey};

use crate::Config;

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
        let turn_file = Some(config.keys.join("turn.secret")).filter(|path| path.exists());
        let turn_secret = turn_file.as_deref().map(read_text).transpose()?;
        Ok(Self {
            token: secrets::read(&config.token_file)?.into(),
            issuer: Issuer::new(&key("issuer.key")?),
            ice: IceKey(key("ice.key")?),
            publisher: PublicKey(key("publisher.pub")?.0),
            turn_secret: turn_secret.map(|it| it.trim().to_owned()).filter(|it| !it.is_empty()),
        })
    }
}
