//! `meshline keygen`

use std::path::PathBuf;

use daemon::secrets;
use wire::{IceKey, Identity, Issuer};

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the secret. A file that exists is never replaced
    file: PathBuf,
    /// What the secret is for
    #[arg(long, value_enum, default_value = "relay")]
    kind: Kind,
    /// Only print the public keys of the secret that is in the file already
    #[arg(long)]
    show: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// A relay's key
    Relay,
    /// The key with which the app's backend signs tokens
    Issuer,
    /// A fleet secret. What is printed belongs in the backend's ice.key, and is secret too
    Fleet,
    /// An admin token or a TURN secret, which has no public half
    Shared,
}

impl Args {
    pub fn run(self) -> Outcome {
        let secret = if self.show { secrets::read(&self.file)? } else { secrets::create(&self.file)? };
        // These are lines of other files, ready to paste.
        match self.kind {
            Kind::Relay => {
                let identity = Identity::new(&secret);
                println!("exchange_key = \"{}\"", String::from(identity.exchange_key()));
                println!("signing_key = \"{}\"", String::from(identity.signing_key()));
            }
            Kind::Issuer => println!("issuers = [\"{}\"]", String::from(Issuer::new(&secret).public_key())),
            Kind::Fleet => println!("{}", String::from(IceKey::of_fleet(&secret).0)),
            Kind::Shared => {}
        }
        Ok(Exit::OK)
    }
}
