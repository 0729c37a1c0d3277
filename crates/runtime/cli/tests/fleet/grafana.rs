//! The Grafana dashboard's queries and the alerts, on a real Prometheus that scrapes real relays.

use std::fs;
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, ipv4, repository};

struct Prometheus {
    process: Child,
    url: String,
}

impl Prometheus {
    fn scraping(fleet: &Deployment) -> Self {
        let targets: Vec<_> =
            fleet.listing().admin.into_inner().into_values().map(|url| url.replace("http://", "")).collect();
        let settings = json!({
            "global": { "scrape_interval": "200ms", "evaluation_interval": "200ms" },
            "rule_files": [repository("deploy/alerts.yml")],
            "scrape_configs": [{
                "job_name": "meshline",
                "scheme": "https",
                "tls_config": { "ca_file": "metrics.pem", "server_name": "meshline-metrics" },
                "authorization": { "credentials_file": fleet.shared("metrics.key") },
                "static_configs": [{ "targets": targets }],
            }],
        });
        fs::write(fleet.shared("metrics.pem"), fleet.run("keygen --show fleet/metrics.key --certificate"))
            .unwrap();
        fs::write(fleet.shared("prometheus.yml"), settings.to_string()).unwrap();
        let address = ipv4();
        let mut command = Command::new("prometheus");
        command
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"])
            .current_dir(fleet.shared(""));
        command.arg(format!("--web.listen-address={address}")).stderr(Stdio::null());
        Self {
            process: command.spawn().expect("run scripts/install-test-tools"),
            url: format!("http://{address}"),
        }
    }

    /// The answer of one of its endpoints, or null.
    fn ask(&self, path: &str, query: &str) -> Value {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let answer = agent.get(format!("{}/api/v1/{path}", self.url)).query("query", query).call();
        let text = answer.and_then(|mut answer| answer.body_mut().read_to_string()).unwrap_or_default();
        serde_json::from_str::<Value>(&text).unwrap_or_default()["data"].take()
    }

    /// The first value that a panel's query gives, with the dashboard's variables filled in as Grafana would.
    fn value(&self, query: &str) -> Option<f64> {
        let query = query.replace("$relay", ".*").replace("$__rate_interval", "1m").replace("$__range", "1h");
        self.ask("query", &query)["result"][0]["value"][1].as_str()?.parse().ok()
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

#[test]
fn every_panel_has_data_and_every_alert_can_be_evaluated() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "--open-admin");
    fleet.start();
    let prometheus = Prometheus::scraping(&fleet);
    let dashboard: Value =
        serde_json::from_slice(&fs::read(repository("deploy/grafana.json")).unwrap()).unwrap();
    let panels = list(&dashboard["panels"]);
    let shows = |title: &str, value: f64| {
        let panel = panels.iter().find(|panel| panel["title"] == title).unwrap();
        let query = panel["targets"][0]["expr"].as_str().unwrap();
        eventually(&format!("`{title}` shows {value}"), || prometheus.value(query) == Some(value));
    };

    shows("Relays that take no calls", 0.0);
    let call = Conversation::start(fleet.mint("london", "paris"));
    shows("Parties connected", 2.0);
    for target in panels.iter().flat_map(|panel| list(&panel["targets"])) {
        let query = target["expr"].as_str().unwrap();
        eventually(&format!("`{query}` has data"), || prometheus.value(query).is_some());
    }
    eventually("the alerts are evaluated", || {
        let groups = prometheus.ask("rules", "");
        let rules = list(&groups["groups"][0]["rules"]);
        !rules.is_empty() && rules.iter().all(|rule| rule["health"] == "ok")
    });

    let is_raised = || prometheus.value("ALERTS{alertname='MeshlineMailboxUnreachable'}").is_some();
    eventually("the cell has a proxy", || !is_raised());

    call.finish();
    fleet.stop("paris/0", nix::sys::signal::Signal::SIGKILL);
    shows("Relays that take no calls", 1.0);

    fleet.start();
    eventually("the cell has a proxy", || !is_raised());
    let directory = fleet.listing().directory;
    let proxy = directory.cells.values().next().unwrap().proxies[0];
    let proxy = fleet.names().into_iter().find(|name| directory.relay_named(name) == Some(proxy)).unwrap();
    fleet.stop(&proxy, nix::sys::signal::Signal::SIGKILL);
    eventually("a cell without proxies is noticed", is_raised);
}
