//! The fault table counts what the judge finds.

use std::path::Path;

use meshline_sim::fault_table::{self, Column, Row, Set, Table};
use scenario::{Atlas, Scenario};

#[test]
fn every_row_is_a_scenario_in_the_built_in_world_whatever_its_columns() {
    for (row, set) in Row::ALL.into_iter().flat_map(|row| Set::ALL.map(|set| (row, set))) {
        for columns in [&set.columns()[..], &set.columns()[7..]] {
            assert!(columns.iter().all(|it| it.to_string().parse::<Column>() == Ok(*it)));
            let text = row.scenario(1, columns).to_string();
            let scenario = Scenario::parse(&text, Path::new(row.name), Atlas::built_in()).unwrap();
            assert_eq!(scenario.groups.len(), 9 * columns.len());
            assert_eq!(scenario.faults.is_empty(), row.name == "none");
        }
    }
}

#[test]
fn a_cell_is_the_reports_usable_share_if_one_fault_strikes() {
    let (row, columns): (Row, _) = ("site-outage".parse().unwrap(), ["webrtc-audio-radio".parse().unwrap()]);
    let mut file = row.scenario(1, &columns);
    file.duration_s = 11.0;
    file.faults.truncate(1);
    file.faults[0].target = Some("london".into());
    let (mut table, mut expected) = (Table::new(&[row], &columns), String::new());
    fault_table::run(&[(row, file)], Atlas::built_in(), Default::default(), 1, |row, report| {
        table.add(row, report);
        let (percent, calls) =
            (report.faults[0].usable_share.unwrap() * 100.0, report.faults[0].calls_measured);
        expected = format!("| site-outage | {percent:.0} | {calls}-{calls} |");
    })
    .unwrap();
    assert!(table.to_string().lines().any(|line| line == expected), "{expected} is not in\n{table}");
}
