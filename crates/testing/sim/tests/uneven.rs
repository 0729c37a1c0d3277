//! Worlds that are not even meshes.

use std::path::Path;

use check::{Report, Verdict};
use relay::Policy;
use scenario::{Atlas, Scenario};

/// Two hubs and four other sites, each with a wide link to both. Every other pair has `mbps`.
fn two_hubs(mbps: f64, fault: &str) -> Report {
    let (hubs, others) = (["london", "frankfurt"], ["paris", "madrid", "milan", "barcelona"]);
    let pairs = others.iter().flat_map(|site| hubs.map(|hub| [hub, site])).chain([hubs]);
    let links: Vec<_> = pairs.map(|pair| format!("{{ between = {pair:?}, mbps = 300 }}")).collect();
    let text = format!(
        "seed = 1\nduration_s = 9\n[world]\nsites = {:?}\nrelays_per_site = 3\nrelay_mbps = 1000\n\
         link_mbps = {mbps}\nlink = [{}]\n\
         [[calls]]\nname = 'all'\ncount = 120\nfrom = 'any'\nto = 'any'\nvideo_share = 0.5\nramp_s = 2\n\
         [[fault]]\nat_s = 5\n{fault}",
        [&hubs[..], &others].concat(),
        links.join(", "),
    );
    let scenario = Scenario::parse(&text, Path::new("two-hubs"), Atlas::built_in()).unwrap();
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

fn assert_unheard(reports: &[Report]) {
    let mut calls_hit = 0.0;
    for report in reports {
        let figure = |key| report.get(key).unwrap().as_f64().unwrap();
        assert_eq!([figure("calls.refused"), figure("calls.dropped")], [0.0; 2], "{report}");
        assert!(figure("faults.0.usable_share") >= 0.97, "{report}");
        assert!(figure("gap_ms.max") < 1_000.0, "{report}");
        assert_eq!(report.promises.admission, Verdict::Held, "{report}");
        calls_hit += figure("faults.0.calls_hit");
    }
    assert!(calls_hit >= 20.0, "only {calls_hit} calls were hit");
}

#[test]
fn a_cut_is_mended_over_wide_links_though_narrow_ones_are_nearer() {
    let cut = |site| two_hubs(3.0, &format!("kind = 'cut'\ntarget = ['london', '{site}']"));
    let reports = ["madrid", "paris"].map(cut);
    assert_unheard(&reports);
    assert!(reports.iter().all(|report| report.promises.recovery == Verdict::Held));
}

#[test]
fn a_dark_sites_callers_fall_back_over_a_wide_link() {
    assert_unheard(&[two_hubs(3.0, "kind = 'outage'\ntarget = 'madrid'")]);
}

#[test]
fn a_hub_may_go_dark_where_the_other_pairs_have_no_link_at_all() {
    assert_unheard(&[two_hubs(0.0, "kind = 'outage'\ntarget = 'london'")]);
}
