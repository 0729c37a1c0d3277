//! Calls between browsers and a media server, whose legs all pass through one `meshline sidecar`.

use std::fs::{DirBuilder, File};
use std::io::{Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use daemon::secrets;
use emulation::{ServerAgent, ServerKind, WebRtcClient};
use serde_json::{Value, json};
use sidecar::ServerIce;
use wire::{CallId, Credential, IceCredential, SiteId};

use crate::browser::Browser;
use crate::fleet::Fleet;
use crate::network::Network;
use crate::phones::Phones;
use crate::process::Process;
use crate::{now, seed};

/// Starts the sidecar as the server of this `number`.
pub fn start(program: &Path, network: &Network, number: u8, dir: &Path) -> Result<Process> {
    // No server has ever sent to its address, so it need not wait for one to stop.
    DirBuilder::new().mode(0o700).create(dir.join("parties"))?;
    File::create(dir.join("parties/complete"))?;
    let mut command = Command::new(program);
    command.args(["sidecar", "--parties", "20000", "--dir"]).arg(dir);
    command.args(["--server-side", &network.server_ip(number).to_string()]);
    let mut process = Process::start(network.host(number)?, &mut command)?;
    process.wait_until(|| UnixStream::connect(dir.join("api.sock")).is_ok())?;
    Ok(process)
}

/// Party B of each call is the server.
pub fn crew(network: &Network, fleet: &Fleet, dir: &Path) -> Result<Phones<Browser>> {
    let socket = dir.join("api.sock");
    let join = move |mut credential: Credential| {
        let client = if credential.party == wire::Party::A {
            WebRtcClient::new(now(), &credential, "", true, seed())
        } else {
            let [ufrag, pwd] = [seed(), seed()].map(|it| format!("{it:x}"));
            let own = ServerIce { ufrag, pwd, candidates: Vec::new() };
            // A party that the sidecar refuses keeps the edges' candidates, and never connects. That shows as loss.
            let ice = add(&socket, &credential, &own).ok().or(credential.ice.take()).expect("it has ICE");
            let agent = ServerAgent::new(ServerKind::Controlling, &own, credential.ice.insert(ice));
            WebRtcClient::new(now(), &credential, "", false, seed()).serving(agent)
        };
        Browser::of(client)
    };
    let (backend, homes) = (fleet.backend.clone(), [0, fleet.directory.sites.len() as u8 - 1].map(SiteId));
    let exchange = move |has_video| backend.mint(secrets::random().into(), homes, has_video).map(&join);
    Phones::new(network, Box::new(exchange))
}

/// Adds a party, and returns the ICE parameters for its server.
fn add(socket: &Path, credential: &Credential, server: &ServerIce) -> Result<IceCredential> {
    let (name, body) =
        (CallId::named(&credential.call).0, json!({ "credential": credential, "server": server }));
    let (mut stream, body, mut response) = (UnixStream::connect(socket)?, body.to_string(), String::new());
    let request = format!("PUT /v1/parties/{name} HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes())?;
    stream.read_to_string(&mut response)?;
    let mut status: Value = serde_json::from_str(response.lines().last().context("no answer")?)?;
    Ok(serde_json::from_value(status["ice"].take())?)
}
