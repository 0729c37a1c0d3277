//! `meshline enrol`

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use daemon::{Listing, Problem, secrets};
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
        // A service's output goes to the system's log, so a token is printed only if there is no other way to learn it.
        let option = match (token.read()?, &token) {
            (_, Token::InFile(path)) => format!("--token-file={}", std::path::absolute(path)?.display()),
            (secret, Token::Fixed(_)) => format!("--token={}", String::from(secret)),
        };
        let directory = self.fleet.out.join("directory.toml");
        let listener =
            TcpListener::bind(self.listen).map_err(|it| Problem::listening("--listen", self.listen, &it))?;
        println!("meshline join http://{} {option}", outward(listener.local_addr()?, &directory));
        info!(
            "Run that on each new host, with its address and its site at the end. While this runs, hosts can also leave, and silent voters are replaced."
        );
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

/// Where other hosts reach a `listener`. For a wildcard, that is this machine's address towards a relay of the `directory`.
fn outward(listener: SocketAddr, directory: &Path) -> SocketAddr {
    let find = || {
        let directory = Listing::read(directory).ok()?.directory;
        let relay = directory.member(directory.relays().next()?)?.address;
        // To connect a UDP socket only looks up the route.
        let socket = UdpSocket::bind((listener.ip(), 0)).ok()?;
        socket.connect(relay).and_then(|()| socket.local_addr()).ok()
    };
    find().map_or(listener, |it| (it.ip().to_canonical(), listener.port()).into())
}
