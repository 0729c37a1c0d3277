//! Figures over time, drawn as SVG, with the faults marked.

use std::fmt::{self, Display};

use super::keys::Report;
use super::words::{Escaped, number, value};

/// The width and height of a plot that spans the page, and of one that is three to a row.
pub const WIDE: [f64; 2] = [1_080.0, 200.0];
pub const SMALL: [f64; 2] = [330.0, 150.0];

/// Space for the labels of the two axes, and for the faults' numbers above.
const LEFT: f64 = 54.0;
const RIGHT: f64 = 14.0;
const TOP: f64 = 20.0;
const BOTTOM: f64 = 22.0;

/// About how far apart the labels of each axis are.
const TIME_TICK: f64 = 80.0;
const VALUE_TICK: f64 = 38.0;

/// One card of the page. Colours are classes of its style sheet.
pub struct Plot<'a> {
    pub report: &'a Report,
    pub title: &'a str,
    /// [`WIDE`] or [`SMALL`].
    pub size: [f64; 2],
    pub series: Vec<Series>,
    /// Limits to mark: a value, its meaning and its colour. The first is part of the scale; any that
    /// is off the scale, or too near zero for its label, is left out.
    pub limits: &'a [(f64, &'a str, &'a str)],
}

/// A value for each step of the timeline.
pub struct Series {
    pub name: &'static str,
    pub colour: &'static str,
    pub style: Style,
    pub values: Vec<Option<f64>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    Line,
    Area,
    Dashed,
    /// A tick along the top wherever the value is above zero. It has no part in the scale.
    Marks,
}

impl Series {
    pub fn new<V: Into<Option<f64>>>(
        name: &'static str,
        colour: &'static str,
        style: Style,
        values: impl IntoIterator<Item = V>,
    ) -> Self {
        Self { name, colour, style, values: values.into_iter().map(Into::into).collect() }
    }
}

/// From milliseconds and values to the picture.
struct Frame {
    size: [f64; 2],
    duration: f64,
    step: f64,
    tick: f64,
    top: f64,
}

impl Frame {
    fn x(&self, millis: f64) -> f64 {
        LEFT + (millis / self.duration).clamp(0.0, 1.0) * (self.size[0] - LEFT - RIGHT)
    }

    fn y(&self, value: f64) -> f64 {
        TOP + (1.0 - value / self.top) * self.height()
    }

    fn height(&self) -> f64 {
        self.size[1] - TOP - BOTTOM
    }

    /// A band from top to bottom, as the attributes of a `rect`.
    fn band(&self, from: f64, to: f64) -> String {
        let (x, height) = (self.x(from), self.height());
        format!(r#"x="{x:.1}" y="{TOP}" width="{:.1}" height="{height}""#, self.x(to) - x)
    }

    fn middle_of(&self, step: usize) -> f64 {
        self.x((step as f64 + 0.5) * self.step)
    }
}

/// The least of 1, 2, 5, 10, 20 and so on that is at least `rough`.
fn round_step(rough: f64) -> f64 {
    let power = 10_f64.powf(rough.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power).find(|&step| step >= rough).unwrap_or(10.0 * power)
}

impl Display for Plot<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (frame, title, [width, height]) = (self.frame(), Escaped(self.title), self.size);
        write!(f, r#"<figure class="card"><div class="title"><h3>{title}</h3>"#)?;
        for Series { name, colour, .. } in self.series.iter().filter(|_| self.series.len() > 1) {
            write!(f, r#"<span class="key {colour}">● {name}</span>"#)?;
        }
        write!(f, r#"</div><svg viewBox="0 0 {width} {height}" role="img" aria-label="{title}">"#)?;
        self.axes(f, &frame)?;
        self.faults(f, &frame)?;
        self.series.iter().try_for_each(|series| draw(f, &frame, series))?;
        for (limit, meaning, colour) in
            self.limits.iter().filter(|limit| (frame.top / 8.0..=frame.top).contains(&limit.0))
        {
            let (y, right) = (frame.y(*limit), width - RIGHT);
            write!(f, r#"<g class="{colour}"><path class="dashed" d="M{LEFT} {y:.1}H{right}"/>"#)?;
            write!(f, r#"<text x="{}" y="{:.1}">{meaning}</text></g>"#, LEFT + 4.0, y + 13.0)?;
        }
        // On the many small plots, hints would be most of the file.
        if self.size == WIDE {
            self.hints(f, &frame)?;
        }
        writeln!(f, "</svg></figure>")
    }
}

impl Plot<'_> {
    fn frame(&self) -> Frame {
        let scaled = self.series.iter().filter(|series| series.style != Style::Marks);
        let values = scaled.flat_map(|series| series.values.iter().flatten().copied());
        let highest = values.chain(self.limits.first().map(|limit| limit.0)).fold(0.0, f64::max);
        let highest = if highest > 0.0 { highest } else { 1.0 };
        let tick = round_step(highest * VALUE_TICK / self.size[1]);
        let (duration, step) = (self.report.duration_ms, self.report.timeline.step_ms);
        Frame { size: self.size, duration, step, tick, top: (highest / tick).ceil() * tick }
    }

    fn axes(&self, f: &mut fmt::Formatter<'_>, frame: &Frame) -> fmt::Result {
        let [width, height] = self.size;
        let ticks =
            |step: f64, last: f64| (0..=(last / step + 1e-6) as u32).map(move |n| f64::from(n) * step);
        write!(f, r#"<g class="quiet">"#)?;
        for value in ticks(frame.tick, frame.top) {
            let (y, label) =
                (frame.y(value), if value < 1e6 { number(value) } else { number(value / 1e6) + " M" });
            write!(f, r#"<path class="axis" d="M{LEFT} {y:.1}H{}"/>"#, width - RIGHT)?;
            write!(f, r#"<text x="{}" y="{:.1}" text-anchor="end">{label}</text>"#, LEFT - 6.0, y + 4.0)?;
        }
        for millis in ticks(round_step(frame.duration * TIME_TICK / (width + TIME_TICK)), frame.duration) {
            let (x, label) = (frame.x(millis), number(millis / 1e3));
            write!(f, r#"<text x="{x:.1}" y="{}" text-anchor="middle">{label} s</text>"#, height - 5.0)?;
        }
        write!(f, "</g>")
    }

    /// A line where each began, and a band while it lasted if it was undone.
    fn faults(&self, f: &mut fmt::Formatter<'_>, frame: &Frame) -> fmt::Result {
        /// A generous guess at the width of one character of a label.
        const LETTER: f64 = 6.6;

        let faults = &self.report.faults;
        for (index, fault) in faults.iter().enumerate() {
            let x = frame.x(fault.at_ms);
            let room = faults.get(index + 1).map_or(self.size[0], |next| frame.x(next.at_ms)) - x;
            let kind = format!("{index} {}", fault.kind);
            let labels = [format!("{kind} {}", value(&fault.target)), kind, index.to_string()];
            let label = labels.iter().find(|label| label.len() as f64 * LETTER <= room);
            let band = frame.band(fault.at_ms, fault.undone_ms.unwrap_or(fault.at_ms));
            write!(f, r#"<g class="warn"><rect class="area" {band}/>"#)?;
            write!(f, r#"<path class="line" opacity=".45" d="M{x:.1} {TOP}v{}"/>"#, frame.height())?;
            let label = Escaped(label.map_or("", String::as_str));
            write!(f, r#"<text x="{:.1}" y="{}">{label}</text></g>"#, x - 2.0, TOP - 5.0)?;
        }
        Ok(())
    }

    /// The exact values of each step, shown by the browser when the pointer rests there.
    fn hints(&self, f: &mut fmt::Formatter<'_>, frame: &Frame) -> fmt::Result {
        for step in 0..self.report.timeline.calls.len() {
            let start = step as f64 * frame.step;
            write!(
                f,
                r#"<rect class="hint" {}><title>{} s"#,
                frame.band(start, start + frame.step),
                start / 1e3
            )?;
            self.series
                .iter()
                .try_for_each(|series| write!(f, "\n{} {}", series.name, number(series.values[step])))?;
            write!(f, "</title></rect>")?;
        }
        Ok(())
    }
}

fn draw(f: &mut fmt::Formatter<'_>, frame: &Frame, series: &Series) -> fmt::Result {
    let points = series.values.iter().enumerate().filter_map(|(step, value)| Some((step, (*value)?)));
    let points: Vec<_> = points.collect();
    write!(f, r#"<g class="{}">"#, series.colour)?;
    if series.style == Style::Marks {
        for (step, _) in points.iter().filter(|(_, value)| *value > 0.0) {
            write!(
                f,
                r#"<rect class="solid" x="{:.1}" y="{TOP}" width="2" height="7"/>"#,
                frame.middle_of(*step) - 1.0
            )?;
        }
        return write!(f, "</g>");
    }
    // Where a step has no value, the line is broken.
    for run in points.chunk_by(|a, b| a.0 + 1 == b.0) {
        let point =
            |&(step, value): &(usize, f64)| format!("{:.1} {:.1}", frame.middle_of(step), frame.y(value));
        let line = run.iter().map(point).collect::<Vec<_>>().join(" ");
        if series.style == Style::Area {
            write!(
                f,
                r#"<path class="area" d="M{line}V{:.1}H{:.1}Z"/>"#,
                frame.y(0.0),
                frame.middle_of(run[0].0)
            )?;
        }
        write!(
            f,
            r#"<path class="{}" d="M{line}"/>"#,
            if series.style == Style::Dashed { "dashed" } else { "line" }
        )?;
    }
    write!(f, "</g>")
}
