//! `meshline enrol`

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use daemon::{Problem, secrets};
use operator::fleet::joining::{Registrar, Token};
use operator::publish;
use tracing::{info, warn};

use crate::{Exit, Outcome, fleet};

#[derive(clap::Args)]
#[group(id = "enrol")]
pub struct Args {
    #[command(flatten)]
    fleet: fleet::Args,
    /// Where new hosts will reach this machine
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:9401")]
    listen: SocketAddr,
    /// The token that they must have, as `meshline keygen --kind shared` writes it. It is read for each join [default: a new one]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Take out an ephemeral relay that has been silent for so long
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    forget_after: u64,
}

impl Args {
    pub fn run(self) -> Outcome {
        let _log = crate::outcome::show_logs();
        let token = self.token_file.map_or_else(|| Token::Fixed(secrets::random()), Token::InFile);
        let first = String::from(token.read()?);
        let listener =
            TcpListener::bind(self.listen).map_err(|it| Problem::listening("--listen", self.listen, &it))?;
        println!("meshline join http://{} --token={first}", listener.local_addr()?);
        info!(
            "Run that on each new host, with its address and its site at the end. While this runs, hosts can also leave, and silent voters are replaced."
        );
        let directory = self.fleet.out.join("directory.toml");
        std::thread::spawn(move || crate::renew::keep_renewing(&directory));
        let registrar = Registrar {
            options: self.fleet.options(),
            list: self.fleet.hosts,
            out: self.fleet.out,
            token,
            publish: |path, change| {
                let outcome = publish::publish(path, change)?;
                outcome.iter().flat_map(|it| &it.changes).for_each(|remark| info!("{remark}"));
                Ok(outcome.inspect_err(|problem| warn!("{}", problem.in_full())).ok().map(|it| it.file))
            },
            log: |line| info!("{line}"),
        };
        registrar.serve(listener, Duration::from_secs(self.forget_after))?;
        Ok(Exit::OK)
    }
}
