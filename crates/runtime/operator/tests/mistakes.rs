//! A relay refuses mistakes in the files that `meshline fleet` wrote for it.

use std::fs;

use daemon::Settings;
use meshline_operator::fleet;

#[test]
fn each_mistake_is_named_with_its_line() {
    let folder = tempfile::tempdir().unwrap();
    let list = folder.path().join("hosts");
    fs::write(&list, "192.0.2.1 london\n192.0.2.2 london").unwrap();
    let path = fleet::write(&list, folder.path(), &fleet::Options::default()).unwrap().placed[0]
        .folder
        .join("relay.toml");
    let sound = fs::read_to_string(&path).unwrap();
    let mistakes = [
        ("london/0", "london/7", "has no relay `london/7`"),
        ("0.0.0.0:7400", "0.0.0.0:0", "the lanes can't listen here"),
        ("\"relay.key\"", "\"../london-1/relay.key\"", "the directory lists other keys"),
        ("\"relay.key\"", "\"lost.key\"", "cannot read"),
        ("[\"fleet.key\"]", "[]", "there is no fleet secret"),
        ("127.0.0.1:9400", "0.0.0.0:9400", "anyone could use the admin API"),
        ("log = ", "spare_ports = [7400]\nlog = ", "`listen` has port 7400 already"),
        ("log = ", "tcp.listen = [\"0.0.0.0:9400\"]\nlog = ", "`admin.listen` has port 9400 already"),
        ("log = ", "policy.steering = \"naive\"\nlog = ", "unknown field `steering`"),
        ("log = ", "policy.detours = false\nlog = ", "leaves calls silent when a link fails"),
        ("log = ", "policy.most_busy = nan\nlog = ", "more calls than a lane has time for"),
        ("log = ", "policy.margin_ms = 1000\nlog = ", "notices failures too late"),
        ("log = ", "logs = ", "unknown field `logs`"),
    ];
    for (right, wrong, expected) in mistakes {
        let line = sound.lines().position(|line| line.contains(right)).unwrap() + 1;
        fs::write(&path, sound.replace(right, wrong)).unwrap();
        let said = Settings::load(&path).unwrap_err().to_string();
        assert!(said.contains(&format!("relay.toml:{line}: ")) && said.contains(expected), "{said}");
    }
}
