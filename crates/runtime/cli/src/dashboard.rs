//! `meshline dashboard`

use std::net::SocketAddr;

use dashboard::Dashboard;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::operator::Whereabouts;
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    fleet: Whereabouts,
    /// Where to serve. Anywhere but on loopback, visitors must give a password, which is printed
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
}

impl Args {
    pub fn run(self) -> Outcome {
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
        let console = self.fleet.lasting_console()?;
        let password = console.dashboard_password().filter(|_| !self.listen.ip().is_loopback());
        let dashboard = Dashboard::start(self.listen, console, None)?;
        println!("The dashboard is at {}", dashboard.url());
        password.inspect(|password| println!("Its password is {password}"));
        signals.forever().next();
        Ok(Exit::OK)
    }
}
