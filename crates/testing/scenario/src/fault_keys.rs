//! Turns the keys of each `[[fault]]` into a timeline of [`Fault`]s.

use wire::{SiteId, Span};

use crate::error::{Key, Mistake};
use crate::fault::*;
use crate::file::{self, Names};
use crate::{BufferKeys, Group, World};

const COMMON_KEYS: &[&str] = &["at_s", "kind", "for_s", "repeat", "every_s", "same_target"];

const DEGRADE_KEYS: &[&str] = &[
    "target",
    "loss_percent",
    "burst_ms",
    "add_delay_ms",
    "jitter_ms",
    "reorder_percent",
    "duplicate_percent",
    "corrupt_percent",
    "flows_percent",
    "mtu",
];

type Read = fn(&Keys) -> Result<Action, Mistake>;

/// Each kind, the further keys that it takes, and how they are read.
const KINDS: &[(&str, &[&str], Read)] = &[
    ("crash", &["target", "disk"], |keys| keys.on_relay(RelayHarm::Crash(keys.disk()?))),
    ("pause", &["target"], |keys| keys.on_relay(RelayHarm::Pause)),
    ("drain", &["target"], |keys| keys.on_relay(RelayHarm::Drain)),
    ("isolate", &["target"], |keys| keys.on_relay(RelayHarm::Isolate)),
    ("sever", &["target", "from", "direction"], |keys| keys.on_relay(keys.sever()?)),
    ("lossy", &["target", "loss_percent"], |keys| keys.on_relay(keys.lossy()?)),
    ("starve", &["target", "core_share", "load_share"], |keys| keys.on_relay(keys.starve()?)),
    ("clock", &["target", "offset_s"], |keys| keys.on_relay(keys.clock()?)),
    ("cut", &["target", "one_way"], |keys| keys.cut()),
    ("degrade", DEGRADE_KEYS, |keys| keys.on_link(keys.degrade()?)),
    ("congest", &["target", "mbps", "load_share", "queue", "queue_ms"], |keys| keys.on_link(keys.congest()?)),
    ("outage", &["target"], |keys| keys.outage()),
    ("partition", &["sides"], |keys| keys.partition()),
    ("deny", &[], |_| Ok(Action::Upkeep(Upkeep::Deny))),
    ("publish", &[], |_| Ok(Action::Upkeep(Upkeep::Publish))),
    ("rolling-restart", &[], |keys| {
        keys.needed("for_s", &keys.file.for_s).map(|_| Action::Upkeep(Upkeep::RollingRestart))
    }),
    ("store-crash", &["target", "disk"], |keys| keys.on_store(StoreHarm::Crash(keys.disk()?))),
    ("store-pause", &["target", "disk"], |keys| keys.disk().and(keys.on_store(StoreHarm::Pause))),
    ("caller-offline", &["target", "share"], |keys| keys.on_callers(CallerHarm::Offline)),
    ("caller-roam", &["target", "share"], |keys| keys.on_callers(CallerHarm::Roam)),
    ("access", &["target", "profile", "share"], |keys| keys.on_callers(keys.access()?)),
];

/// Every start of every fault before `end`, in order of time, and then in the order written.
pub(crate) fn timeline(
    files: &[file::Fault],
    world: &World,
    groups: &[Group],
    end: Span,
) -> Result<Vec<Fault>, Mistake> {
    let mut all = Vec::new();
    for (index, file) in files.iter().enumerate() {
        let key = Key::top("fault").at(index);
        if file.at_s.is_none() {
            return Err(key.mistake("a fault needs `at_s`", "say when it starts, such as at_s = 15"));
        }
        all.extend(starts(file, &key, world, groups, end)?.into_iter().map(|fault| (index, fault)));
    }
    all.sort_by_key(|(_, fault)| fault.at);
    let renumber = |(written, fault): &(usize, Fault)| {
        let first = || all.iter().position(|(other, _)| other == written);
        Fault { same_target_as: fault.same_target_as.and_then(|_| first()), ..fault.clone() }
    };
    Ok(all.iter().map(renumber).collect())
}

/// Every start of one fault before `end`.
pub(crate) fn starts(
    file: &file::Fault,
    key: &Key,
    world: &World,
    groups: &[Group],
    end: Span,
) -> Result<Vec<Fault>, Mistake> {
    let keys = Keys { file, key, world, groups };
    let action = keys.action()?;
    let first = key.at("at_s").seconds(file.at_s.unwrap_or(0.0))?;
    if first >= end {
        return Err(key
            .at("at_s")
            .mistake("the run is over by then", "start it earlier, or raise duration_s"));
    }
    let lasts = file.for_s.map(|n| key.at("for_s").seconds(n)).transpose()?;
    let repeat = key.at("repeat").within(file.repeat.unwrap_or(1).into(), 1.0, u16::MAX.into())? as u64;
    let every = match repeat {
        1 => Span::ZERO,
        _ => key.at("every_s").period(*keys.needed("every_s", &file.every_s)?)?,
    };
    let start = |turn| Fault {
        at: first + every * turn,
        lasts,
        action: action.clone(),
        same_target_as: (turn > 0 && file.same_target == Some(true)).then_some(0),
    };
    Ok((0..repeat).map(start).take_while(|fault| fault.at < end).collect())
}

struct Keys<'a> {
    file: &'a file::Fault,
    key: &'a Key,
    world: &'a World,
    groups: &'a [Group],
}

impl Keys<'_> {
    fn action(&self) -> Result<Action, Mistake> {
        let kind = &self.file.kind;
        let Some((_, further, read)) = KINDS.iter().find(|(name, ..)| name == kind) else {
            return Err(self.key.at("kind").unknown("kind of fault", kind, KINDS.iter().map(|kind| kind.0)));
        };
        let written = toml::Table::try_from(self.file).expect("a fault is a table");
        let belongs = |name: &str| COMMON_KEYS.contains(&name) || further.contains(&name);
        match written.keys().find(|name| !belongs(name)) {
            Some(stray) => Err(self.key.at(stray).mistake(
                format!("`{stray}` does not belong to a fault of kind \"{kind}\""),
                match further {
                    [] => "remove it".into(),
                    _ => format!("remove it; this kind takes {}", further.join(", ")),
                },
            )),
            None => read(self),
        }
    }

    fn needed<'v, T>(&self, name: &str, value: &'v Option<T>) -> Result<&'v T, Mistake> {
        let problem = || format!("this \"{}\" fault needs `{name}`", self.file.kind);
        value.as_ref().ok_or_else(|| self.key.mistake(problem(), "add it to the fault"))
    }

    fn target(&self) -> Result<(&Names, Key), Mistake> {
        Ok((self.needed("target", &self.file.target)?, self.key.at("target")))
    }

    fn single_target(&self) -> Result<(&str, Key), Mistake> {
        let (names, key) = self.target()?;
        let problem = || format!("a \"{}\" fault has one target", self.file.kind);
        Ok((names.single().ok_or_else(|| key.mistake(problem(), "give one name, not a list"))?, key))
    }

    fn on_relay(&self, harm: RelayHarm) -> Result<Action, Mistake> {
        let (name, key) = self.single_target()?;
        let target = match (name, name.strip_prefix("any:"), name.split_once('/')) {
            ("any", ..) => RelayTarget::Any,
            ("busiest-edge", ..) => RelayTarget::BusiestEdge,
            ("busiest-transit", ..) => RelayTarget::BusiestTransit,
            (_, Some(site), _) => RelayTarget::AnyAt(self.world.site_named(site, &key)?),
            (_, _, Some((site, _))) => {
                let last = self.world.site(self.world.site_named(site, &key)?).relays - 1;
                let remedy = format!("use {site}/0 to {site}/{last}");
                let unknown = || key.mistake(format!("unknown relay \"{name}\""), remedy);
                RelayTarget::Named(self.world.find_relay(name).ok_or_else(unknown)?)
            }
            _ => {
                let forms = ["SITE/NUMBER", "any", "any:SITE", "busiest-edge", "busiest-transit"];
                return Err(key.unknown("relay", name, forms));
            }
        };
        Ok(Action::Relay(target, harm))
    }

    fn on_link(&self, harm: LinkHarm) -> Result<Action, Mistake> {
        let (names, key) = self.target()?;
        let target = match names.single() {
            Some("any") => LinkTarget::Any,
            Some("busiest") => LinkTarget::Busiest,
            Some(name) => return Err(key.unknown("link", name, ["[SITE, SITE]", "any", "busiest"])),
            None => LinkTarget::Between(self.world.pair_named(names, &key)?),
        };
        Ok(Action::Link(target, harm))
    }

    fn cut(&self) -> Result<Action, Mistake> {
        let (names, key) = self.target()?;
        let one_way = self.file.one_way.unwrap_or(false);
        let Some(name) = names.single().and_then(|name| name.strip_prefix("risk:")) else {
            return self.on_link(LinkHarm::Cut { one_way });
        };
        if one_way {
            return Err(self.key.at("one_way").mistake("a risk has no direction", "remove `one_way`"));
        }
        let risks = || self.world.risks.iter();
        let unknown = || key.unknown("risk", name, risks().map(|risk| risk.name.as_str()));
        risks().find(|risk| risk.name == name).cloned().map(Action::CutRisk).ok_or_else(unknown)
    }

    fn on_store(&self, harm: StoreHarm) -> Result<Action, Mistake> {
        let target = match self.single_target()? {
            ("leader", _) => StoreTarget::Leader,
            ("any", _) => StoreTarget::Any,
            ("all", _) => StoreTarget::All,
            (name, key) => return Err(key.unknown("store", name, ["leader", "any", "all"])),
        };
        Ok(Action::Store(target, harm))
    }

    fn on_callers(&self, harm: CallerHarm) -> Result<Action, Mistake> {
        let (name, key) = self.single_target()?;
        let names = || self.groups.iter().map(|group| group.name.as_str());
        let group = names().position(|n| n == name).ok_or_else(|| key.unknown("group", name, names()))?;
        Ok(Action::Callers {
            group,
            share: self.key.at("share").share(self.file.share.unwrap_or(1.0))?,
            harm,
        })
    }

    fn outage(&self) -> Result<Action, Mistake> {
        Ok(Action::Outage(match self.single_target()? {
            ("busiest", _) => SiteTarget::Busiest,
            (name, key) => SiteTarget::Named(self.world.site_named(name, &key)?),
        }))
    }

    fn partition(&self) -> Result<Action, Mistake> {
        let key = self.key.at("sides");
        let [left, right] = self.needed("sides", &self.file.sides)?.as_slice() else {
            return Err(key.mistake("a partition has two sides", r#"write [["europe"], ["asia", "sydney"]]"#));
        };
        let sides: [Vec<SiteId>; 2] =
            [self.world.region_named(left, &key.at(0))?, self.world.region_named(right, &key.at(1))?];
        if let Some(&site) = sides[0].iter().find(|site| sides[1].contains(site)) {
            return Err(key.mistake(format!("{} is on both sides", self.world.name(site)), "keep it on one"));
        }
        Ok(Action::Partition(sides))
    }

    fn disk(&self) -> Result<Disk, Mistake> {
        match self.file.disk.as_deref() {
            None | Some("kept") => Ok(Disk::Kept),
            Some("empty") => Ok(Disk::Empty),
            Some("old") => Ok(Disk::Old),
            Some(other) => Err(self.key.at("disk").unknown("disk", other, ["kept", "empty", "old"])),
        }
    }

    fn access(&self) -> Result<CallerHarm, Mistake> {
        let name = self.needed("profile", &self.file.profile)?;
        self.world.profile_named(Some(name), &self.key.at("profile")).map(CallerHarm::Access)
    }

    fn lossy(&self) -> Result<RelayHarm, Mistake> {
        let percent = *self.needed("loss_percent", &self.file.loss_percent)?;
        self.key.at("loss_percent").percent(percent).map(RelayHarm::Lossy)
    }

    fn starve(&self) -> Result<RelayHarm, Mistake> {
        let within = |name, share, most| self.key.at(name).within(share, Ration::LEAST, most);
        let ration = match (self.file.core_share, self.file.load_share) {
            (Some(share), None) => Ration::CoreShare(within("core_share", share, 1.0)?),
            (None, Some(share)) => Ration::LoadShare(within("load_share", share, 1e3)?),
            _ => {
                let problem = "a starved relay needs one share of processor time";
                return Err(self.key.mistake(problem, "give `core_share` or `load_share`"));
            }
        };
        Ok(RelayHarm::Starve(ration))
    }

    fn sever(&self) -> Result<RelayHarm, Mistake> {
        let from = match self.file.from.as_deref() {
            None | Some("relays") => Peers::Relays,
            Some("siblings") => Peers::Siblings,
            Some("other-sites") => Peers::OtherSites,
            Some("half") => Peers::Half,
            Some(other) => {
                let known = ["relays", "siblings", "other-sites", "half"];
                return Err(self.key.at("from").unknown("set of relays", other, known));
            }
        };
        let (inbound, outbound) = match self.file.direction.as_deref() {
            None | Some("both") => (true, true),
            Some("in") => (true, false),
            Some("out") => (false, true),
            Some(other) => {
                return Err(self.key.at("direction").unknown("direction", other, ["both", "in", "out"]));
            }
        };
        Ok(RelayHarm::Sever(Severance { from, inbound, outbound }))
    }

    fn clock(&self) -> Result<RelayHarm, Mistake> {
        let offset = *self.needed("offset_s", &self.file.offset_s)?;
        self.key.at("offset_s").within(offset, -1e10, 1e10).map(RelayHarm::Clock)
    }

    fn degrade(&self) -> Result<LinkHarm, Mistake> {
        let percent = |name, value: Option<f64>| self.key.at(name).percent(value.unwrap_or(0.0));
        let millis = |name, value: Option<f64>| self.key.at(name).millis(value.unwrap_or(0.0));
        Ok(LinkHarm::Degrade(Degradation {
            loss: percent("loss_percent", self.file.loss_percent)?,
            burst: millis("burst_ms", self.file.burst_ms)?,
            add_delay: millis("add_delay_ms", self.file.add_delay_ms)?,
            jitter: millis("jitter_ms", self.file.jitter_ms)?,
            reorder: percent("reorder_percent", self.file.reorder_percent)?,
            duplicate: percent("duplicate_percent", self.file.duplicate_percent)?,
            corrupt: percent("corrupt_percent", self.file.corrupt_percent)?,
            dead_flows: percent("flows_percent", self.file.flows_percent)?,
            mtu: self.file.mtu,
        }))
    }

    fn congest(&self) -> Result<LinkHarm, Mistake> {
        let capacity = match (self.file.mbps, self.file.load_share) {
            (Some(mbps), None) => Capacity::Rate(self.key.at("mbps").mbps(mbps)?),
            (None, Some(share)) => Capacity::LoadShare(self.key.at("load_share").within(share, 0.0, 1e3)?),
            _ => {
                return Err(self
                    .key
                    .mistake("congestion needs one new capacity", "give `mbps` or `load_share`"));
            }
        };
        Ok(LinkHarm::Congest(capacity, BufferKeys::resolve(self.key, self.file.queue, self.file.queue_ms)?))
    }
}
