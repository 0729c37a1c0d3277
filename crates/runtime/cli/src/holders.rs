//! The part of `publish --wait` that waits for floating addresses, since a relay checks those after it has taken a directory.

use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::admin::{Client, Console, Report};

/// By then a relay has taken a vacant address, or has found out why it can't.
const PATIENCE: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(250);

/// Waits until each relay's floating addresses are held, or it has a problem with them. Prints those, and says whether there is none.
pub fn wait(console: &Console) -> bool {
    let (began, directory) = (Instant::now(), &console.listing.directory);
    let own = |relay| directory.member(relay).map_or(&[][..], |it| &it.floating);
    let (mut awaited, mut is_well) =
        (Vec::from_iter(directory.relays().filter(|&it| !own(it).is_empty())), true);
    while !awaited.is_empty() && began.elapsed() < PATIENCE {
        sleep(POLL);
        for (relay, report) in console.ask_each(std::mem::take(&mut awaited), Client::status) {
            let Ok(Report { floating, status, .. }) = report else { continue };
            let is_held =
                |own: &_| floating.addresses.iter().any(|it| it.address == *own && it.holder.is_some());
            if let Some(problem) = &floating.problem {
                println!("{}: {problem}", status.name);
                is_well = false;
            } else if status.ready && !own(relay).iter().all(is_held) {
                awaited.push(relay);
            }
        }
    }
    for &relay in &awaited {
        println!("{}: no relay is known to hold its floating addresses yet", directory.relay_name(relay));
    }
    is_well
}
