//! A sidecar's renewals, with credentials that the fleet's issuer mints.

use std::fs::{self, DirBuilder};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::DirBuilderExt;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::deployment::{Deployment, ipv4};

#[test]
fn two_clients_that_renew_one_party_each_get_their_own_verdict() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    fleet.start();
    let credentials = [1_000, 2_000].map(|seconds| {
        fleet.run(&format!("mint --from london --to london --call one --valid-s {seconds} a.json b.json"));
        json!(fleet.credentials()[0])
    });
    let party = json!({
        "name": "a", "credential": credentials[0]["ice"], "ufrag": "u", "pwd": "p", "generation": 0,
        "learned": { "is_admitted": true },
    });
    let (parties, [near, far]) = (fleet.shared("sidecar/parties"), [(); 2].map(|()| crate::ports::reserve()));
    DirBuilder::new().recursive(true).mode(0o700).create(&parties).unwrap();
    let saved = json!({ "ports": [near, far], "party": party });
    fs::write(parties.join(format!("{near}-{far}.json")), saved.to_string()).unwrap();
    let mut command = fleet.command("sidecar --listen 127.0.0.1:0 --dir fleet/sidecar");
    let mut sidecar = command.stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(sidecar.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let addresses: Value = serde_json::from_str(&line).unwrap();
    let url = format!("http://{}/v1/parties/a", addresses["listen"].as_str().unwrap());

    let renew = |credential: &Value| {
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().new_agent();
        let body = json!({ "credential": credential }).to_string();
        let answers =
            std::iter::repeat_with(|| agent.put(&url).send(&body).map_or(0, |it| it.status().as_u16()));
        Vec::from_iter(answers.filter(|&status| status != 409).take(100))
    };
    let statuses = std::thread::scope(|scope| {
        credentials.each_ref().map(|it| scope.spawn(move || renew(it))).map(|it| it.join().unwrap())
    });
    sidecar.kill().and_then(|()| sidecar.wait()).unwrap();
    assert_eq!(statuses.concat(), [200; 200]);
}
