//! scratch
use meshline_sim::sweep::Worlds;
#[test]
fn zz() {
    let Ok(text) = std::env::var("S") else { return };
    let scenario =
        scenario::Scenario::parse(&text, std::path::Path::new("test"), scenario::Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, relay::Policy::default(), 1, &mut ());
    println!("{}", check::judge(&run, &recordings));
}
#[test]
fn yy() {
    let Ok(seeds) = std::env::var("SEEDS") else { return };
    let (a, b) = seeds.split_once("..").unwrap();
    for seed in a.parse::<u64>().unwrap()..b.parse().unwrap() {
        let text = Worlds::Basic.invent(seed, scenario::Atlas::built_in()).0.to_string();
        let client = if seed % 2 == 0 { "turn" } else { "webrtc" };
        let text: String = text
            .lines()
            .filter(|l| !l.starts_with("client") && !l.starts_with("control"))
            .map(|l| format!("{l}\n"))
            .collect();
        let text = text.replace("[[calls]]\n", &format!("[[calls]]\nclient = '{client}'\n"));
        let mut line = format!("seed {seed} {client}");
        for f in [0, 2] {
            let text = text.replace("[world]\n", &format!("[world]\nfloating_addresses = {f}\n"));
            std::fs::write(format!("/tmp/float/w/{seed}-{f}.toml"), &text).unwrap();
            let scenario = match scenario::Scenario::parse(
                &text,
                std::path::Path::new("test"),
                scenario::Atlas::built_in(),
            ) {
                Ok(it) => it,
                Err(e) => {
                    line += &format!(" ERR {e}");
                    break;
                }
            };
            let (run, recordings) = meshline_sim::run(&scenario, relay::Policy::default(), 1, &mut ());
            let r = check::judge(&run, &recordings);
            std::fs::write(format!("/tmp/float/w/{seed}-{f}.txt"), format!("{r}")).unwrap();
            let p = &r.promises;
            line += &format!(
                " | f{f} adm {} drop {} usable {} once {:?} rec {:?} admission {:?}",
                r.all.calls.admitted,
                r.all.calls.dropped,
                r.get("usable_share").map_or("?".into(), |it| it.to_string()),
                p.at_most_once,
                p.recovery,
                p.admission
            );
        }
        println!("{line}");
    }
}
