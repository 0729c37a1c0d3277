//! `meshline mint`

use std::path::PathBuf;

use daemon::{Listing, Problem, secrets};
use minter::{Mint, Order, TurnSetup};
use wire::{IceKey, Issuer};

use crate::arguments::{NewCall, USUAL_DIRECTORY};
use crate::minter::TurnUrls;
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
    #[command(flatten)]
    turn: TurnUrls,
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
        let order = Order {
            name: self.call,
            sites: [listing.site(&self.new_call.from)?, listing.site(&self.new_call.to)?],
            users: [0, 1].map(|party| self.users.get(party).cloned()),
            video: [self.new_call.video(); 2],
            pages: self.new_call.pages,
            deadline: self.new_call.deadline,
            valid_s: self.valid_s,
        };
        let usual_ice_key = Some(self.directory.with_file_name("ice.key")).filter(|path| path.exists());
        let ice_key = self.ice_key.or(usual_ice_key).as_deref().map(secrets::read).transpose()?.map(IceKey);
        let turn = TurnSetup::read_secret(&self.directory.with_file_name(""))?.map(|secret| TurnSetup {
            secret,
            urls: self.turn.turn_urls,
            without: Default::default(),
            unheard: Default::default(),
        });
        let mint = Mint {
            listing: listing.into(),
            issuer,
            ice_key,
            turn,
            out_of_service: Default::default(),
            without_floating: Default::default(),
            hot_spots: Default::default(),
        };
        let credentials = mint.call(&order, minter::unix_time())?;
        self.new_call.write(&credentials)?;
        println!("{}", credentials[0].call);
        Ok(Exit::OK)
    }
}
