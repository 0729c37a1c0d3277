//! coturn, the yardstick. It is measured at its cheapest: channels, one relay thread, no log, and nothing encrypted.

use std::net::SocketAddr;
use std::process::Command;

use anyhow::{Context, Result};

use crate::network::Host;
use crate::process::Process;
use crate::turn_clients;

const OPTIONS: &str = "-n --no-auth --no-cli --no-tcp --no-tls --no-dtls --allow-loopback-peers --relay-threads=1 \
                       --min-port=16384 --max-port=32767 --no-stdout-log --simple-log --log-file=/dev/null \
                       --pidfile= --userdb=:memory:";

pub fn start(host: Host, address: SocketAddr) -> Result<Process> {
    let (ip, port) = (address.ip().to_string(), address.port().to_string());
    let mut command = Command::new("turnserver");
    command.args(OPTIONS.split_whitespace()).args(["-L", &ip, "-E", &ip, "-p", &port]);
    let mut process = Process::start(host, &mut command).context("install the package coturn")?;
    process.wait_until(|| turn_clients::answers(address))?;
    Ok(process)
}
