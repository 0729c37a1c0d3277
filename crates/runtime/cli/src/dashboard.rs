//! `meshline dashboard`

use std::net::SocketAddr;
use std::time::Duration;

use dashboard::Dashboard;
use lab::Stop;

use crate::operator::Whereabouts;
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    fleet: Whereabouts,
    /// Where to serve. Anywhere but on loopback, visitors must give the admin token as their password
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
}

impl Args {
    pub fn run(self) -> Outcome {
        let stop = Stop::on_signals()?;
        let dashboard = Dashboard::start(self.listen, self.fleet.console()?, None)?;
        println!("The dashboard is at {}", dashboard.url());
        while !stop.is_asked() {
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(Exit::OK)
    }
}
