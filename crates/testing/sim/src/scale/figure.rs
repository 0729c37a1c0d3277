//! The scaling measurements as a table and as a plot, beside what a full mesh would cost.

use super::Measures;

/// In a full mesh each relay measures each other this often, which is rarer than any of our trunks in a
/// world of 8,400. One of the two sends a probe and the other an answer.
const MESH_PROBE_S: f64 = 8.0;

/// Each panel's size and its margins, in pixels.
const PANEL: [f64; 2] = [400.0, 330.0];
const LEFT: f64 = 56.0;
const TOP: f64 = 36.0;
const AREA: [f64; 2] = [320.0, 190.0];

/// The powers of ten that the horizontal axis spans.
const RELAYS: [f64; 2] = [1.9, 4.4];

const COLOURS: [&str; 4] = ["#0072b2", "#009e73", "#d55e00", "#777777"];

type Curve = (&'static str, fn(&Measures) -> Option<f64>);

fn mesh_pps(measures: &Measures) -> f64 {
    (measures.size.relays() - 1) as f64 / MESH_PROBE_S
}

/// In Markdown.
pub fn table(all: &[Measures]) -> String {
    let head = "| relays | sites | probes/s a relay | full mesh (computed) | link state/s a relay | \
                fullest link, kbit/s | cold start, s | cut known, s | partition known, s | healed, s | \
                KiB a relay |\n|---|---|---|---|---|---|---|---|---|---|---|\n";
    let row = |it: &Measures| {
        let times = [it.cold_start_s, it.cut_s, it.partition_s, it.healing_s];
        let times = times.map(|time| time.map_or("never".into(), |time| format!("{time:.1}"))).join(" | ");
        let memory = it.memory_kib.map_or("?".into(), |kib| format!("{kib:.0}"));
        let Measures { size, probe_pps, link_state_pps, fullest_link_kbps, .. } = it;
        format!(
            "| {} | {} | {probe_pps:.1} | {:.0} | {link_state_pps:.1} | {fullest_link_kbps:.1} | {times} | {memory} |\n",
            size.relays(),
            size.sites,
            mesh_pps(it),
        )
    };
    head.to_owned() + &all.iter().map(row).collect::<String>()
}

/// In SVG.
pub fn plot(all: &[Measures]) -> String {
    let cost: [Curve; 3] = [
        ("probes", |it| Some(it.probe_pps)),
        ("link state", |it| Some(it.link_state_pps)),
        ("probes in a full mesh (computed)", |it| Some(mesh_pps(it))),
    ];
    let time: [Curve; 4] = [
        ("cold start", |it| it.cold_start_s),
        ("an idle link is cut", |it| it.cut_s),
        ("a continent is cut off", |it| it.partition_s),
        ("it is joined again", |it| it.healing_s),
    ];
    let memory: [Curve; 1] = [("resident, with the simulator's own", |it| it.memory_kib)];
    let panels = [
        panel(0, "Datagrams a second from each relay", [0, 4], &cost, all),
        panel(1, "Seconds until every relay knows", [-1, 2], &time, all),
        panel(2, "KiB for each relay", [2, 4], &memory, all),
    ];
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {} {}' font-family='sans-serif' font-size='12'>\n\
         <rect width='100%' height='100%' fill='white'/>\n{}</svg>\n",
        PANEL[0] * panels.len() as f64,
        PANEL[1],
        panels.concat()
    )
}

/// Both axes are logarithmic, and the vertical one spans these `powers` of ten.
fn panel(place: u8, title: &str, powers: [i32; 2], lines: &[Curve], all: &[Measures]) -> String {
    let ([width, height], [low, high]) = (AREA, powers.map(f64::from));
    let x = |relays: f64| width * (relays.log10() - RELAYS[0]) / (RELAYS[1] - RELAYS[0]);
    let y = |value: f64| height * (high - value.log10().clamp(low, high)) / (high - low);
    let mut parts = vec![format!("<text y='-14' font-weight='bold' font-size='14'>{title}</text>")];
    for value in (powers[0]..=powers[1]).map(|power| 10_f64.powi(power)) {
        let y = y(value);
        parts.push(format!("<path d='M0 {y:.1}h{width}' stroke='#ddd'/>"));
        parts.push(format!("<text x='-6' y='{y:.1}' dy='4' text-anchor='end'>{value}</text>"));
    }
    for relays in [100.0, 1_000.0, 8_400.0, 20_000.0] {
        let (x, below) = (x(relays), height + 16.0);
        parts.push(format!("<path d='M{x:.1} 0v{height}' stroke='#ddd'/>"));
        parts.push(format!("<text x='{x:.1}' y='{below}' text-anchor='middle'>{relays}</text>"));
    }
    parts.push(format!("<text x='{width}' y='{}' text-anchor='end'>relays</text>", height + 32.0));
    for (row, (&(name, value), colour)) in (0..).zip(lines.iter().zip(COLOURS)) {
        let points = || all.iter().filter_map(|it| Some((x(it.size.relays() as f64), y(value(it)?))));
        let line: String = points().map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
        parts.push(format!("<polyline points='{line}' fill='none' stroke='{colour}' stroke-width='2'/>"));
        parts.extend(
            points().map(|(x, y)| format!("<circle cx='{x:.1}' cy='{y:.1}' r='3' fill='{colour}'/>")),
        );
        let below = height + 42.0 + 16.0 * f64::from(row);
        parts.push(format!("<text y='{below}' fill='{colour}'>● {name}</text>"));
    }
    let left = LEFT + PANEL[0] * f64::from(place);
    format!("<g transform='translate({left} {TOP})'>\n{}\n</g>\n", parts.join("\n"))
}
