//! `report.html`: one self-contained file, with no scripts.

use std::fmt::{self, Display, Formatter};

use super::keys::*;
use super::plot::{Plot, SMALL, Series, Style, WIDE};
use super::words::{Escaped, count, number, percent, spread, value};

/// What each of [`Promises::each`] promises.
const PROMISES: [(&str, &str); 4] = [
    ("Recovery", "Media flows again within 1 s after any single relay or link fails."),
    ("At most once", "No packet arrives twice, changed, from another call, or after 400 ms."),
    ("Control", "Acknowledged control messages arrive exactly once, and in order."),
    ("Admission", "When capacity is short, new calls are refused and admitted ones are left alone."),
];

pub struct Page<'a>(pub &'a Report);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let report = self.0;
        let name = Escaped(&report.scenario);
        writeln!(f, r#"<!doctype html><html lang="en"><meta charset="utf-8">"#)?;
        writeln!(f, r#"<meta name="viewport" content="width=device-width, initial-scale=1">"#)?;
        writeln!(f, "<title>{name} · Meshline</title><style>\n{}</style>", include_str!("page.css"))?;
        let colour = ["good", "bad", "warn"][usize::from(report.exit_status())];
        writeln!(f, "<header><h1>{name}</h1>{}</header>", pill(colour, &report.conclusion()))?;
        writeln!(f, "<p>Meshline: {}.</p>", Escaped(&report.setting()))?;
        list(f, "warn", &report.invalid)?;
        self.headlines(f)?;
        self.promises(f)?;
        self.calls_over_time(f)?;
        self.faults(f)?;
        self.expectations(f)?;
        self.loads(f)?;
        self.figures(f)?;
        self.cases(f)?;
        if !report.modelled.is_empty() {
            writeln!(f, "<h2>What was modelled</h2>")?;
            list(f, "quiet", &report.modelled)?;
        }
        writeln!(f, "</html>")
    }
}

impl Page<'_> {
    fn headlines(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { calls, gap_ms, delay_ms, stretch_ms, .. } = self.0.all;
        let shares =
            self.0.faults.iter().filter_map(|fault| Some((fault.usable_share?, fault.calls_hit as f64)));
        let (usable, hit) =
            shares.fold((0.0, 0.0), |(usable, all), (share, hit)| (usable + share * hit, all + hit));
        let usable = match hit > 0.0 {
            true => (percent(Some(usable / hit)), "of the calls that faults hit stayed usable".into()),
            false => (percent(calls.usable_share), "of the calls were usable".into()),
        };
        let tiles: [(String, String); 4] = [
            usable,
            (number(gap_ms.max) + " ms", format!("longest gap; {} ms at p99", number(gap_ms.p99))),
            (number(delay_ms.p50) + " ms", format!("median delay; {} ms of stretch", number(stretch_ms.p50))),
            (count(calls.peak_concurrent), format!("calls at once; {} refused", count(calls.refused))),
        ];
        write!(f, r#"<div class="grid four">"#)?;
        for (figure, meaning) in tiles {
            writeln!(f, r#"<div class="card"><div class="big">{figure}</div><p>{meaning}</p></div>"#)?;
        }
        writeln!(f, "</div>")
    }

    fn promises(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, r#"<div class="grid four">"#)?;
        for ((_, verdict), (name, promise)) in self.0.promises.each().into_iter().zip(PROMISES) {
            let colour = match verdict {
                Verdict::Held => "good",
                Verdict::Broken => "bad",
                Verdict::NotExercised => "quiet",
            };
            let pill = pill(colour, &verdict.to_string());
            writeln!(
                f,
                r#"<div class="card"><div class="title"><h3>{name}</h3>{pill}</div><p>{promise}</p></div>"#
            )?;
        }
        writeln!(f, "</div>")?;
        list(f, "bad", &self.0.broken)
    }

    fn calls_over_time(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (report, timeline) = (self.0, &self.0.timeline);
        let plot = |title, series, limits| Plot { report, title, size: WIDE, series, limits };
        let gaps = vec![Series::new("gap", "blue", Style::Area, timeline.longest_gap_ms.clone())];
        let delays = vec![
            Series::new("max", "quiet", Style::Line, timeline.delay_max_ms.clone()),
            Series::new("p99", "teal", Style::Line, timeline.delay_p99_ms.clone()),
            Series::new("median", "blue", Style::Area, timeline.delay_p50_ms.clone()),
        ];
        let loss = vec![Series::new("lost", "bad", Style::Area, timeline.loss_percent.clone())];
        let calls = vec![Series::new("calls", "teal", Style::Area, timeline.calls.iter().map(|&n| n as f64))];
        let gap_limits = &[(200.0, "unusable", "bad"), (1e3, "the promise", "bad")][..];
        let plots = [
            plot("Longest gap in any call, ms, by when it began", gaps, gap_limits),
            plot(
                "Delay from sender to receiver, ms",
                delays,
                &[(300.0, "slow", "bad"), (400.0, "too late", "bad")],
            ),
            plot("Packets lost, %", loss, &[]),
            plot("Admitted calls", calls, &[]),
        ];
        writeln!(f, "<h2>What the calls felt</h2>")?;
        plots.iter().try_for_each(|plot| plot.fmt(f))
    }

    fn faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let row = |(index, fault): (usize, &FaultFigures)| {
            let until = fault.undone_ms.map_or("on".into(), |undone| format!("to {}", number(undone / 1e3)));
            [
                format!(r#"<span class="warn">{index}</span> <b>{}</b>"#, fault.kind),
                Escaped(&value(&fault.target)).to_string(),
                format!("{} {until}", number(fault.at_ms / 1e3)),
                count(fault.calls_hit),
                usable(fault.usable_share),
                percent(fault.bystanders_usable_share),
                spread(fault.gap_ms),
                spread(fault.audio_gap_ms),
                number(fault.lost_per_call.max),
            ]
        };
        let headings = [
            "fault",
            "target",
            "s",
            "calls hit",
            "usable",
            "bystanders",
            "gap ms p50 / p99 / max",
            "audio",
            "most lost",
        ];
        section(f, "Faults", headings, self.0.faults.iter().enumerate().map(row).collect())
    }

    fn expectations(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let row = |expected: &Expected| {
            let colour = expected.met.map_or("quiet", |met| if met { "good" } else { "bad" });
            let code = |text: &str| format!("<code>{}</code>", Escaped(text));
            [
                code(&expected.key),
                code(&expected.bound),
                code(&value(&expected.value)),
                pill(colour, expected.verdict()),
            ]
        };
        section(f, "Expectations", ["key", "bound", "was", ""], self.0.expect.iter().map(row).collect())
    }

    fn loads(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Timeline { loads, loads_left_out, .. } = &self.0.timeline;
        if loads.is_empty() {
            return Ok(());
        }
        write!(f, r#"<h2>Load on links, Mbit/s</h2><p>The dashed line is the capacity, and "#)?;
        write!(f, r#"<span class="bad">red marks</span> are drops at a full queue."#)?;
        if *loads_left_out > 0 {
            write!(f, " {} quieter links are not shown.", count(*loads_left_out))?;
        }
        write!(f, r#"</p><div class="grid three unkeyed">"#)?;
        for load in loads {
            let series = vec![
                Series::new("load", "blue", Style::Area, load.mbps.clone()),
                Series::new("capacity", "quiet", Style::Dashed, load.capacity_mbps.clone()),
                Series::new("drops", "bad", Style::Marks, load.drops.iter().map(|&drops| drops as f64)),
            ];
            Plot { report: self.0, title: &load.name, size: SMALL, series, limits: &[] }.fmt(f)?;
        }
        writeln!(f, "</div>")
    }

    fn figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let group = |(name, group): (&String, &Figures)| {
            let Calls { admitted, refused, dropped, usable_share, .. } = group.calls;
            let (name, loss) = (format!("<b>{}</b>", Escaped(name)), number(group.media.loss_percent) + "%");
            let [admitted, refused, dropped] = [admitted, refused, dropped].map(count);
            [
                name,
                admitted,
                refused,
                dropped,
                usable(usable_share),
                loss,
                spread(group.gap_ms),
                spread(group.delay_ms),
            ]
        };
        let headings =
            ["group", "admitted", "refused", "dropped", "usable", "loss", "gap ms p50 / p99 / max", "delay"];
        section(f, "Groups", headings, self.0.groups.iter().map(group).collect())?;
        let topic = |(topic, line): (&str, String)| [format!("<b>{topic}</b>"), Escaped(&line).to_string()];
        section(f, "The whole run", ["topic", "figures"], self.0.topics().into_iter().map(topic).collect())
    }

    fn cases(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let of_faults = self.0.faults.iter().enumerate().flat_map(|(index, fault)| {
            let name = format!("fault {index}, {} {}", fault.kind, value(&fault.target));
            [
                (format!("Hit by {name}"), &fault.worst_calls),
                (format!("Bystanders of {name}"), &fault.worst_bystanders),
            ]
        });
        let row = |case: &Case| {
            [case.call.to_string(), case.stream(), case.trouble(), case.way()]
                .map(|cell| Escaped(&cell).to_string())
        };
        writeln!(f, "<h2>The calls that fared worst</h2>")?;
        let lists = [("In the whole run".into(), &self.0.worst_calls)].into_iter().chain(of_faults);
        for (index, (title, cases)) in lists.filter(|(_, cases)| !cases.is_empty()).enumerate() {
            let open = if index == 0 { " open" } else { "" };
            write!(f, r#"<details class="card"{open}><summary>{}</summary>"#, Escaped(&title))?;
            table(
                f,
                ["call", "worst stream", "what happened", "edges and path"],
                cases.iter().map(row).collect(),
            )?;
            writeln!(f, "</details>")?;
        }
        Ok(())
    }
}

fn pill(colour: &str, text: &str) -> String {
    format!(r#"<span class="pill {colour}">{}</span>"#, Escaped(text))
}

/// Green from 95%, which is what the shipped scenarios ask of a single failure.
fn usable(share: Option<f64>) -> String {
    pill(share.map_or("quiet", |share| if share >= 0.95 { "good" } else { "bad" }), &percent(share))
}

fn list(f: &mut Formatter<'_>, colour: &str, items: &[String]) -> fmt::Result {
    if items.is_empty() {
        return Ok(());
    }
    write!(f, r#"<div class="card {colour}"><ul>"#)?;
    items.iter().try_for_each(|item| writeln!(f, "<li>{}", Escaped(item)))?;
    writeln!(f, "</ul></div>")
}

/// A table under a heading, or nothing if it has no rows.
fn section<const N: usize>(
    f: &mut Formatter<'_>,
    title: &str,
    headings: [&str; N],
    rows: Vec<[String; N]>,
) -> fmt::Result {
    if rows.is_empty() {
        return Ok(());
    }
    write!(f, r#"<h2>{title}</h2><div class="card">"#)?;
    table(f, headings, rows)?;
    writeln!(f, "</div>")
}

/// Its cells are already HTML.
fn table<const N: usize>(f: &mut Formatter<'_>, headings: [&str; N], rows: Vec<[String; N]>) -> fmt::Result {
    writeln!(f, "<table><thead><tr><th>{}<tbody>", headings.join("<th>"))?;
    rows.iter().try_for_each(|row| writeln!(f, "<tr><td>{}", row.join("<td>")))?;
    write!(f, "</table>")
}
