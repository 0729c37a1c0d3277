//! `meshline mint`

use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use daemon::{Listing, secrets};
use miette::{Report, miette};
use wire::{Class, Invitation, Issuer};

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The directory file
    #[arg(long, default_value = "fleet/directory.toml")]
    directory: PathBuf,
    /// The issuer's key file [default: issuer.key, beside the directory]
    #[arg(long)]
    issuer: Option<PathBuf>,
    /// Party A's home site
    #[arg(long, value_name = "SITE")]
    from: String,
    /// Party B's home site
    #[arg(long, value_name = "SITE")]
    to: String,
    /// Reserve room for video as well
    #[arg(long)]
    video: bool,
    /// The call's name, which must never have been used before [default: a random one]
    #[arg(long)]
    call: Option<String>,
    /// For how long the parties may join
    #[arg(long, default_value_t = 3_600)]
    valid_s: u32,
    /// Where to write party A's credential
    a: PathBuf,
    /// Where to write party B's
    b: PathBuf,
}

impl Args {
    pub fn run(self) -> Outcome {
        let listing = Listing::read(&self.directory).map_err(Report::new)?;
        let key_file = self.issuer.unwrap_or_else(|| self.directory.with_file_name("issuer.key"));
        let issuer = Issuer::new(&secrets::read(&key_file).map_err(Report::new)?);
        if !listing.directory.issuers.contains(&issuer.public_key()) {
            let help = format!("add \"{}\" to the directory's `issuers`", String::from(issuer.public_key()));
            return Err(miette!(
                help = help,
                "no relay would honour tokens signed with {}",
                key_file.display()
            )
            .into());
        }
        let invitation = Invitation {
            call: self.call.unwrap_or_else(random_name),
            class: if self.video { Class::Video } else { Class::Audio },
            homes: [
                listing.site(&self.from).map_err(Report::new)?,
                listing.site(&self.to).map_err(Report::new)?,
            ],
            expires: SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() + u64::from(self.valid_s),
            secret: secrets::random(),
        };
        for (path, credential) in [self.a, self.b].iter().zip(issuer.mint(&listing.directory, &invitation)) {
            secrets::write_private(path, &serde_json::to_string_pretty(&credential)?).map_err(Report::new)?;
        }
        println!("{}", invitation.call);
        Ok(Exit::OK)
    }
}

/// 96 bits, in hexadecimal so that it never looks like an option.
fn random_name() -> String {
    secrets::random().0[..12].iter().map(|byte| format!("{byte:02x}")).collect()
}
