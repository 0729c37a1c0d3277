//! Progress on standard error: a bar on a terminal, and otherwise a line now and then.

use std::time::Duration;

use indicatif::{HumanDuration, ProgressBar, ProgressStyle, WeakProgressBar};

/// A short run prints nothing, and an hour's run about two screens.
const LINE_EVERY: Duration = Duration::from_secs(30);

pub fn progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {msg}, {eta} to go").expect("the template is valid");
    let bar = ProgressBar::new(length).with_style(style);
    if bar.is_hidden() {
        let bar = bar.downgrade();
        std::thread::spawn(move || narrate(&bar, LINE_EVERY, |line| eprintln!("{line}")));
    }
    bar
}

/// Describes `bar` once in `every` period until it is finished, even while it stands still.
fn narrate(bar: &WeakProgressBar, every: Duration, mut print: impl FnMut(String)) {
    loop {
        std::thread::sleep(every);
        let Some(bar) = bar.upgrade().filter(|bar| !bar.is_finished()) else { return };
        let percent = (bar.position() * 100 / bar.length().unwrap_or(0).max(1)).min(100);
        print(format!("{percent}% after {}: {}", HumanDuration(bar.elapsed()), bar.message()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_bar_is_described_in_lines_until_it_finishes() {
        let (bar, mut lines) = (ProgressBar::hidden().with_message("3 seeds"), Vec::new());
        bar.set_length(4);
        narrate(&bar.downgrade(), Duration::from_millis(1), |line| {
            lines.push(line);
            if bar.position() == 0 { bar.inc(3) } else { bar.finish() }
        });
        assert_eq!(lines.len(), 2);
        assert!(lines[1].starts_with("75% after") && lines[1].ends_with(": 3 seeds"), "{lines:?}");
    }
}
