//! `meshline keygen`

use std::path::PathBuf;

use daemon::admin::{certificate_of, token_of};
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
    /// For an admin secret: print the token of this relay, which belongs in its admin.key
    #[arg(long, value_name = "SITE/NUMBER")]
    token_of: Option<String>,
    /// For a token: print the TLS certificate of the relays or the minter that have it
    #[arg(long)]
    certificate: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// A relay's key
    Relay,
    /// The key with which the app's backend signs tokens
    Issuer,
    /// The key with which the operator signs the directory
    Publisher,
    /// A fleet secret. What is printed belongs in the backend's ice.key, and is secret too
    Fleet,
    /// An admin secret, a metrics token or a TURN secret, which has no public half
    Shared,
}

impl Args {
    pub fn run(self) -> Outcome {
        let secret = if self.show { secrets::read(&self.file)? } else { secrets::create(&self.file)? };
        let token = self.token_of.map(|relay| token_of(&secret, &relay));
        // These are lines of other files, ready to paste.
        match self.kind {
            _ if self.certificate => print!("{}", certificate_of(&token.unwrap_or(secret))),
            _ if let Some(token) = token => println!("{}", String::from(token)),
            Kind::Relay => {
                let identity = Identity::new(&secret);
                println!("exchange_key = \"{}\"", String::from(identity.exchange_key()));
                println!("signing_key = \"{}\"", String::from(identity.signing_key()));
            }
            Kind::Issuer => println!("issuers = [\"{}\"]", String::from(Issuer::new(&secret).public_key())),
            Kind::Publisher => {
                println!("publishers = [\"{}\"]", String::from(Identity::new(&secret).signing_key()))
            }
            Kind::Fleet => println!("{}", String::from(IceKey::of_fleet(&secret).0)),
            Kind::Shared => {}
        }
        Ok(Exit::OK)
    }
}
