//! The feed of failures and reroutes. Dozens of relays and lanes report each event, and their notices are merged.

use std::collections::{BTreeMap, BTreeSet};

use daemon::admin::Bulletin;
use relay::Notice;
use routing::LinkStatus;
use serde::Serialize;

/// Most notices kept: enough for a whole site's failure, which some hundreds of trunks report.
const ITEMS_KEPT: usize = 4_096;

/// Most headlines shown: a few screens.
const HEADLINES: usize = 60;

/// Notices on one topic within this time of the first are one event. A trunk goes from silent to down within it.
const SAME_EVENT_MS: u64 = 5_000;

/// Trunk outages shorter than this are not shown. People do not notice them, and a busy machine has many.
const BLIP_MS: u64 = 200;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Unanswered(String),
    Back(String),
    Draining(String),
    TrunksSilent(String),
    TrunksLossy(String),
    /// The states of a link, worst first.
    LinksDown,
    LinksCongested,
    LinksSlow,
    LinksLossy,
    LinksBack,
    LinksWell,
    Rerouted,
    Resumed,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Item {
    unix_ms: u64,
    teller: String,
    lane: u8,
    topic: Topic,
    /// The link that it concerns, if any.
    link: Option<[String; 2]>,
    callers: u64,
}

#[derive(Serialize)]
pub struct Headline {
    unix_ms: u64,
    /// `bad`, `warn`, `move` or `good`.
    tone: &'static str,
    text: String,
    /// Where it happened.
    sites: BTreeSet<String>,
}

/// The notices so far. It is a set, since a relay repeats all its recent notices at every poll.
#[derive(Default)]
pub struct News(BTreeSet<Item>);

impl News {
    /// Takes a relay's notices, oldest first.
    pub fn hear(&mut self, now_ms: u64, teller: &str, bulletins: &[Bulletin]) {
        for (index, bulletin) in bulletins.iter().enumerate() {
            if !is_blip(now_ms, bulletin, &bulletins[index + 1..]) {
                self.file(teller, bulletin.clone());
            }
        }
    }

    fn file(&mut self, teller: &str, Bulletin { unix_ms, lane, notice, .. }: Bulletin) {
        let link = match &notice {
            Notice::Trunk { peer, .. } => Some(ends(site_of(teller), site_of(peer))),
            Notice::Link { to, .. } => Some(ends(site_of(teller), to.clone())),
            _ => None,
        };
        let (topic, callers) = match notice {
            Notice::Trunk { health, .. } if health == "good" => return,
            Notice::Trunk { peer, health } if health == "lossy" => (Topic::TrunksLossy(peer), 0),
            Notice::Trunk { peer, .. } => (Topic::TrunksSilent(peer), 0),
            Notice::Link { .. } => match state_of_link(&notice) {
                Some(topic) => (topic, 0),
                None => return,
            },
            Notice::Rerouted { calls } => (Topic::Rerouted, calls),
            Notice::Resumed { calls } => (Topic::Resumed, calls),
            Notice::Draining => (Topic::Draining(teller.into()), 0),
            Notice::Leader { .. } | Notice::Full { .. } | Notice::CpuOverloaded { .. } => return,
        };
        self.keep(Item { unix_ms, teller: teller.into(), lane, topic, link, callers });
    }

    /// Adds an event that the dashboard itself observed at `relay`.
    pub fn add(&mut self, unix_ms: u64, relay: &str, topic: Topic) {
        self.keep(Item { unix_ms, teller: relay.into(), lane: 0, topic, link: None, callers: 0 });
    }

    fn keep(&mut self, item: Item) {
        self.0.insert(item);
        if self.0.len() > ITEMS_KEPT {
            self.0.pop_first();
        }
    }

    /// The merged events, newest first.
    pub fn headlines(&self) -> Vec<Headline> {
        let mut falls = BTreeMap::<_, Vec<u64>>::new();
        for item in self.0.iter().filter(|item| item.topic == Topic::LinksDown) {
            falls.entry(&item.link).or_default().push(item.unix_ms);
        }
        // Silent trunks are not reported separately when their link went down at the same time.
        let is_told_by_its_link = |item: &Item| {
            let mut times = falls.get(&item.link).into_iter().flatten();
            matches!(item.topic, Topic::TrunksSilent(_))
                && times.any(|at| at.abs_diff(item.unix_ms) < SAME_EVENT_MS)
        };
        let mut events: Vec<Vec<&Item>> = Vec::new();
        let mut states = LinkStates::default();
        let items = Vec::from_iter(
            self.0.iter().filter(|it| !is_told_by_its_link(it)).filter_map(|it| states.sift(it)),
        );
        for item in &items {
            let mut recent =
                events.iter_mut().rev().take_while(|event| item.unix_ms - event[0].unix_ms < SAME_EVENT_MS);
            // A link's news joins no event from before its last news, or the feed would end with the wrong state.
            let is_of_link = |it: &&Item| {
                it.link.is_some()
                    && it.topic >= Topic::LinksDown
                    && item.topic >= Topic::LinksDown
                    && it.link == item.link
            };
            let nearest = recent.find(|event| event[0].topic == item.topic || event.iter().any(is_of_link));
            match nearest.filter(|event| event[0].topic == item.topic) {
                Some(event) => event.push(item),
                None => events.push(vec![item]),
            }
        }
        events.iter().rev().take(HEADLINES).map(|event| headline(event)).collect()
    }
}

/// The worst that is true of the link, if this is a notice of a link whose state is known.
fn state_of_link(notice: &Notice) -> Option<Topic> {
    let Notice::Link { link_status, shed, slower_ms, loss_percent, .. } = notice else { return None };
    let topic = match link_status {
        LinkStatus::Unknown => return None,
        LinkStatus::Down => Topic::LinksDown,
        _ if *shed > 0 => Topic::LinksCongested,
        _ if *slower_ms > 0 => Topic::LinksSlow,
        _ if *loss_percent > 0 => Topic::LinksLossy,
        LinkStatus::Unsettled => Topic::LinksBack,
        LinkStatus::Up => Topic::LinksWell,
    };
    Some(topic)
}

/// Who last spoke for each end of each link, and what it said. An end knows only its own direction's status, and forgets
/// the usual delay when it restarts. So a link is as bad as the worse of the two says.
#[derive(Default)]
struct LinkStates<'a>(BTreeMap<&'a [String; 2], [Option<&'a Item>; 2]>);

impl<'a> LinkStates<'a> {
    /// Takes the next `item`, and returns what it makes news of, if anything.
    fn sift(&mut self, item: &'a Item) -> Option<Item> {
        if let Topic::Back(relay) = &item.topic {
            // It may have restarted, and would then never take back what it had said.
            self.0.values_mut().flatten().for_each(|end| _ = end.take_if(|it| it.teller == *relay));
        }
        let Some(link) = item.link.as_ref().filter(|_| item.topic >= Topic::LinksDown) else {
            return Some(item.clone());
        };
        let ends = self.0.entry(link).or_default();
        let worst = |ends: &[Option<&'a Item>; 2]| ends.iter().flatten().map(|it| &it.topic).min();
        let before = worst(ends).unwrap_or(&Topic::LinksWell);
        ends[usize::from(site_of(&item.teller) == link[1])] = Some(item);
        // A site leader that was not the leader in between may have missed the link's return.
        let topic = worst(ends).filter(|&it| it != before || item.topic == Topic::LinksDown)?;
        Some(Item { topic: topic.clone(), ..item.clone() })
    }
}

/// Whether a trunk's outage was too short to show, or is too recent to tell.
fn is_blip(now_ms: u64, bulletin: &Bulletin, later: &[Bulletin]) -> bool {
    let Notice::Trunk { peer, .. } = &bulletin.notice else { return false };
    let mended = Notice::Trunk { peer: peer.clone(), health: "good".into() };
    let end = later.iter().find(|later| later.lane == bulletin.lane && later.notice == mended);
    end.map_or(now_ms, |end| end.unix_ms).abs_diff(bulletin.unix_ms) < BLIP_MS
}

pub fn ends(a: String, b: String) -> [String; 2] {
    if a < b { [a, b] } else { [b, a] }
}

fn headline(event: &[&Item]) -> Headline {
    let tellers: BTreeSet<_> = event.iter().map(|item| &item.teller).collect();
    let who = if tellers.len() == 1 { event[0].teller.clone() } else { format!("{} relays", tellers.len()) };
    let callers = match event.iter().map(|item| item.callers).sum() {
        1u64 => "1 caller".into(),
        count => format!("{count} callers"),
    };
    let of_relay = |tone, relay: &str, text| (tone, text, BTreeSet::from([site_of(relay)]));
    let of_move = |text| ("move", text, tellers.iter().map(|relay| site_of(relay)).collect());
    let (tone, text, sites) = match &event[0].topic {
        Topic::Unanswered(relay) => of_relay("bad", relay, format!("{relay} does not answer")),
        Topic::Back(relay) => of_relay("good", relay, format!("{relay} answers again")),
        Topic::Draining(relay) => of_relay("warn", relay, format!("{relay} is draining")),
        Topic::TrunksSilent(peer) => of_relay("warn", peer, format!("{who} stopped hearing {peer}")),
        Topic::TrunksLossy(peer) => of_relay("warn", peer, format!("{who} lost packets to {peer}")),
        Topic::LinksDown => of_links("bad", event, "went down"),
        Topic::LinksCongested => of_links("warn", event, "had to shed calls"),
        Topic::LinksSlow => of_links("warn", event, "became slower"),
        Topic::LinksLossy => of_links("warn", event, "began to lose packets"),
        Topic::LinksBack => of_links("good", event, "came back, on trial"),
        Topic::LinksWell => of_links("good", event, "returned to full use"),
        Topic::Rerouted => of_move(format!("{who} moved {callers} to another path")),
        Topic::Resumed => of_move(format!("{who} took over {callers} from another edge")),
    };
    Headline { unix_ms: event[0].unix_ms, tone, text, sites }
}

/// Describes an event on links. Several links are counted and not named, since a site's failure takes down 139.
fn of_links(tone: &'static str, event: &[&Item], what: &str) -> (&'static str, String, BTreeSet<String>) {
    let links: BTreeSet<_> = event.iter().flat_map(|item| &item.link).collect();
    let mut sites: BTreeSet<_> = links.iter().copied().flatten().cloned().collect();
    sites.retain(|site| links.iter().all(|link| link.contains(site)));
    let subject = match Vec::from_iter(&sites)[..] {
        [a, b] => format!("{a} – {b}"),
        [site] => format!("{} links of {site}", links.len()),
        _ => format!("{} links", links.len()),
    };
    (tone, format!("{subject} {what}"), sites)
}

pub fn site_of(relay: &str) -> String {
    relay.rsplit_once('/').map_or(relay, |(site, _)| site).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn told(notices: &[(u64, &str, Notice)]) -> Vec<String> {
        let mut news = News::default();
        // Each relay is visited many times.
        for (_, teller, _) in notices {
            let own = notices.iter().filter(|(_, other, _)| other == teller).cloned();
            let own =
                own.map(|(unix_ms, _, notice)| Bulletin { unix_ms, lane: 0, text: String::new(), notice });
            news.hear(60_000, teller, &own.collect::<Vec<_>>());
        }
        news.headlines().into_iter().rev().map(|headline| headline.text).collect()
    }

    fn trunk(peer: &str, health: &str) -> Notice {
        Notice::Trunk { peer: peer.into(), health: health.into() }
    }

    fn link(to: &str, link_status: LinkStatus, slower_ms: u32, loss_percent: u8) -> Notice {
        Notice::Link { to: to.into(), link_status, shed: 0, slower_ms, loss_percent }
    }

    #[test]
    fn a_link_that_is_still_slow_or_lossy_has_not_come_back() {
        for (slower_ms, loss_percent, words) in [(80, 0, "became slower"), (0, 9, "began to lose packets")] {
            let story = told(&[
                (1_000, "rome/0", link("oslo", LinkStatus::Unsettled, slower_ms, loss_percent)),
                (7_000, "rome/0", link("oslo", LinkStatus::Up, slower_ms, loss_percent)),
                (21_000, "rome/0", link("oslo", LinkStatus::Up, 0, 0)),
            ]);
            assert_eq!(story, [words, "returned to full use"].map(|it| format!("oslo – rome {it}")));
        }
    }

    #[test]
    fn a_link_has_not_come_back_until_both_of_its_ends_say_so() {
        let (up, on_trial, down) = (LinkStatus::Up, LinkStatus::Unsettled, LinkStatus::Down);
        // Oslo restarts, and so forgets the link's usual delay.
        let story = told(&[
            (1_000, "rome/0", link("oslo", up, 80, 0)),
            (1_001, "oslo/0", link("rome", up, 80, 0)),
            (3_000, "rome/0", link("oslo", down, 0, 0)),
            (5_000, "rome/0", link("oslo", on_trial, 80, 0)),
            (5_001, "oslo/0", link("rome", on_trial, 0, 0)),
            (19_000, "oslo/0", link("rome", up, 0, 0)),
            (19_001, "rome/0", link("oslo", up, 80, 0)),
            (30_000, "oslo/0", link("rome", up, 0, 0)),
            (30_001, "rome/0", link("oslo", on_trial, 0, 0)),
            (39_000, "rome/0", link("oslo", up, 0, 0)),
        ]);
        let expected =
            ["became slower", "went down", "became slower", "came back, on trial", "returned to full use"];
        assert_eq!(story, expected.map(|it| format!("oslo – rome {it}")));
    }

    #[test]
    fn what_many_relays_notice_is_told_once() {
        let down = |to| link(to, LinkStatus::Down, 0, 0);
        let story = told(&[
            (10, "rome/0", link("oslo", LinkStatus::Up, 0, 0)),
            (100, "rome/0", trunk("oslo/0", "silent")),
            (120, "oslo/1", trunk("rome/1", "silent")),
            (300, "rome/0", down("oslo")),
            (310, "oslo/1", down("rome")),
            (400, "rome/0", Notice::Rerouted { calls: 3 }),
            (450, "oslo/1", Notice::Rerouted { calls: 4 }),
            (3_100, "rome/0", trunk("oslo/0", "down")),
            (9_000, "rome/0", Notice::Rerouted { calls: 1 }),
            (20_000, "oslo/1", down("lima")),
            (20_100, "rome/0", down("lima")),
        ]);
        let expected = [
            "oslo – rome went down",
            "2 relays moved 7 callers to another path",
            "rome/0 moved 1 caller to another path",
            "2 links of lima went down",
        ];
        assert_eq!(story, expected);
    }

    #[test]
    fn a_silence_is_news_only_if_it_lasts() {
        let story = told(&[
            (100, "rome/0", trunk("oslo/0", "silent")),
            (130, "rome/0", trunk("oslo/0", "good")),
            (200, "rome/0", trunk("oslo/1", "silent")),
            (210, "rome/1", trunk("oslo/1", "silent")),
            (700, "rome/0", trunk("oslo/1", "good")),
        ]);
        assert_eq!(story, ["2 relays stopped hearing oslo/1"]);
    }
}
