//! What the dashboard of a real fleet tells its page.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use serde_json::{Value, json};

use crate::deployment::{Deployment, PATIENCE, eventually, ipv4};
use crate::renewing::with_a_cell;

struct Dashboard(Child, String);

impl Dashboard {
    fn start(fleet: &Deployment) -> Self {
        let mut child =
            fleet.command("dashboard --listen 127.0.0.1:0").stdout(Stdio::piped()).spawn().unwrap();
        let greeting = BufReader::new(child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        Self(child, greeting.rsplit(' ').next().unwrap().into())
    }

    fn ask(&self, topic: &str) -> Value {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let request = agent.get(format!("{}/api/{topic}", self.1)).header("x-meshline-dashboard", "1");
        serde_json::from_str(&request.call().unwrap().body_mut().read_to_string().unwrap()).unwrap()
    }
}

impl Drop for Dashboard {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn it_follows_the_admin_secret() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "--open-admin");
    fleet.start();
    let file = fleet.shared("admin.key");
    let present = fs::read(&file).unwrap();
    fs::write(&file, String::from(daemon::secrets::random())).unwrap();
    let dashboard = Dashboard::start(&fleet);
    let ready = || dashboard.ask("overview")["sites"]["london"]["ready"].clone();
    assert_eq!(ready(), 0);
    fs::write(&file, present).unwrap();
    eventually("the relay answers", || ready() == 1);
}

#[test]
fn it_leaves_out_a_site_without_relays() {
    let fleet = Deployment::plan(&["london", "paris"], ipv4, "--open-admin");
    let mut listing = fleet.listing();
    listing.directory.sites.values_mut().filter(|it| it.name == "paris").for_each(|it| it.relays.clear());
    listing.admin.retain(|&id, _| listing.directory.member(id).is_some());
    listing.write(&fleet.shared("directory.toml")).unwrap();
    assert_eq!(fleet.listing().directory.sites.len(), 2);
    let world = Dashboard::start(&fleet).ask("world");
    assert_eq!(Vec::from_iter(world["sites"].as_array().unwrap().iter().map(|it| &it["name"])), ["london"]);
}

#[test]
fn it_shows_a_cell_that_is_down() {
    let (mut fleet, mut cell) = with_a_cell();
    (0..3).for_each(|place| cell.start(place).unwrap());
    cell.settle(3 * PATIENCE).unwrap();
    fleet.start();
    let dashboard = Dashboard::start(&fleet);
    let troubles = || dashboard.ask("overview")["cell_troubles"].clone();
    eventually("all is well", || troubles() == json!({}));
    (0..3).for_each(|place| cell.crash(place));
    eventually("the outage is shown", || troubles().to_string().contains("cell 0 answers no caller"));
}
