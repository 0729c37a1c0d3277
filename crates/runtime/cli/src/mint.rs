//! `meshline mint`

use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use daemon::{Listing, Problem, secrets};
use wire::{IceKey, Invitation, Issuer};

use crate::arguments::{NewCall, USUAL_DIRECTORY};
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The directory file
    #[arg(long, default_value = USUAL_DIRECTORY)]
    directory: PathBuf,
    /// The issuer's key file [default: issuer.key, beside the directory]
    #[arg(long)]
    issuer: Option<PathBuf>,
    /// The key for the credentials' `ice` parts [default: ice.key beside the directory, if it is there]
    #[arg(long)]
    ice_key: Option<PathBuf>,
    #[command(flatten)]
    new_call: NewCall,
    /// The call's name, which must never have been used before [default: a random one]
    #[arg(long)]
    call: Option<String>,
    /// The users who are parties A and B, by whose names they can be denied
    #[arg(long, num_args = 2, value_names = ["A", "B"])]
    users: Vec<String>,
    /// For how long the parties may join
    #[arg(long, default_value_t = 3_600)]
    valid_s: u32,
}

impl Args {
    pub fn run(self) -> Outcome {
        let listing = Listing::read(&self.directory)?;
        let key_file = self.issuer.unwrap_or_else(|| self.directory.with_file_name("issuer.key"));
        let issuer = Issuer::new(&secrets::read(&key_file)?);
        if !listing.directory.issuers.contains(&issuer.public_key()) {
            let what = format!("no relay would honour tokens signed with {}", key_file.display());
            let remedy =
                format!("add \"{}\" to the directory's `issuers`", String::from(issuer.public_key()));
            return Err(Problem::new(what, remedy).into());
        }
        let since = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
        let invitation = Invitation {
            call: self.call.unwrap_or_else(random_name),
            video: [self.new_call.video(); 2],
            homes: [listing.site(&self.new_call.from)?, listing.site(&self.new_call.to)?],
            since,
            expires: since + u64::from(self.valid_s),
            secret: secrets::random(),
        };
        let users = [0, 1].map(|party| self.users.get(party).map(String::as_str));
        let credentials = issuer.mint_for(&listing.directory, &invitation, users);
        let credentials = credentials.map(|it| issuer.with_deadline(it, self.new_call.deadline));
        let mut credentials = credentials.map(|credential| issuer.first(credential, self.new_call.pages));
        if credentials.iter().any(|credential| credential.token.len() > wire::MAX_TOKEN) {
            return Err(Problem::new(
                "the token would be too long for a handshake",
                "shorten the call's name",
            )
            .into());
        }
        let usual_ice_key = Some(self.directory.with_file_name("ice.key")).filter(|path| path.exists());
        if let Some(path) = self.ice_key.or(usual_ice_key) {
            let key = IceKey(secrets::read(&path)?);
            credentials = credentials.map(|credential| credential.with_ice(&key, &issuer));
        }
        self.new_call.write(&credentials)?;
        println!("{}", invitation.call);
        Ok(Exit::OK)
    }
}

/// 96 bits, in hexadecimal so that it never looks like an option.
fn random_name() -> String {
    secrets::random().0[..12].iter().map(|byte| format!("{byte:02x}")).collect()
}
