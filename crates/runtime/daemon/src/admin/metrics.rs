//! Prometheus metrics, rendered from a status report at each scrape, so that the packet path shares no counters.
//!
//! The only labels are a trunk's health, a lane, a site, a purpose, a cell, a floating address, a role and whether a leg was hit: never a call, a
//! caller or a peer. A counter's help is the comment on its field, and a field without one does not compile.

use std::collections::BTreeMap;

use documented::DocumentedFields;
use prometheus::process_collector::ProcessCollector;
use prometheus::{GaugeVec, IntCounter, IntCounterVec, Opts, Registry, TextEncoder};
use relay::{Hop, LaneLoad, Ledger, LinkStatus};
use serde::Serialize;

use super::report::{HEALTHS, counts};
use super::{AddressReport, FloatingReport, Report};
use crate::Settings;
use crate::lanes::Services;
use crate::records::Records;

const VALID: &str = "names are valid and distinct";

pub(super) fn render(
    report: &Report,
    links: &[Hop],
    records: &Records,
    settings: &Settings,
    Services { mailboxes, pages, .. }: &Services,
    turn: Option<(turn::Counters, turn::Population)>,
) -> String {
    let (page, status) = (Page::of_process(), &report.status);
    page.state(report);
    page.lanes(&status.lane_loads);
    page.floating(&report.floating);
    page.gauge("pages", "Web pages that have a socket here.", pages.count() as f64);
    page.counters("relay", &status.counters);
    page.counters("trunk", &status.trunk_counters);
    page.counters("ice", &status.ice_counters);
    page.counters("socket", &report.traffic);
    page.counters("directory", &report.directory.counters);
    page.counter(
        "directory_refused",
        "Directories refused as forged, older or invalid.",
        report.directory.refused,
    );
    page.records(records);
    let cells = mailboxes.iter().map(|(cell, mailbox)| (vec![cell.0.to_string()], mailbox.counters()));
    page.labelled_counters("mailbox", &["cell"], cells);
    let family =
        page.family("mailbox_stores_out", "Stores of the cell that do not serve this proxy.", &["cell"]);
    for &(cell, count) in &report.stores_out {
        family.with_label_values(&[cell.0.to_string()]).set(count as f64);
    }
    let family = page.family(
        "mailbox_in_doubt",
        "Whether the cell acknowledges nothing until it is renewed.",
        &["cell"],
    );
    for cell in mailboxes.keys() {
        let is_in_doubt = report.epochs.iter().any(|it| it.cell == *cell && it.is_in_doubt);
        family.with_label_values(&[cell.0.to_string()]).set(is_in_doubt.into());
    }
    let family =
        page.family("mailbox_had_loss", "Whether the cell has ever recorded a possible loss.", &["cell"]);
    for cell in mailboxes.keys() {
        let had_loss = report.epochs.iter().any(|it| it.cell == *cell && it.follows_a_loss());
        family.with_label_values(&[cell.0.to_string()]).set(had_loss.into());
    }
    let family = page.family("mailbox_down", "Whether the cell answers no caller of this proxy.", &["cell"]);
    for (cell, _) in crate::proxy::listed(settings, mailboxes) {
        family.with_label_values(&[cell.0.to_string()]).set(report.cells_down.contains(&cell).into());
    }
    // Every relay names every cell, so that one whose proxies are all down does not vanish with them.
    let family = page.family(
        "mailbox_proxy",
        "Whether this relay is ready or drained, and a proxy of the cell.",
        &["cell"],
    );
    for (id, cell) in &settings.listing.directory.cells {
        let is_proxy = (status.ready || status.draining)
            && cell.proxies.contains(&settings.id)
            && mailboxes.contains_key(id);
        family.with_label_values(&[id.0.to_string()]).set(is_proxy.into());
    }
    if let Some((counters, population)) = turn {
        page.counters("turn", &counters);
        page.gauge("turn_allocations", "TURN allocations.", population.allocations as f64);
        page.gauge(
            "turn_calls",
            "Overlay calls that TURN allocations are a party of.",
            population.calls as f64,
        );
    }

    page.links(links, &status.ledgers);
    page.link_bytes(status);
    page.render()
}

#[derive(Serialize, DocumentedFields)]
struct LaneCounters {
    /// Datagrams that the lane's socket dropped, because it had fallen behind.
    overflows: u64,
}

/// One scrape's metrics.
pub struct Page(Registry);

impl Page {
    /// One that has only the usual metrics of a process.
    pub fn of_process() -> Self {
        let registry = Registry::new();
        registry.register(Box::new(ProcessCollector::for_self())).expect(VALID);
        Self(registry)
    }

    /// Its text.
    pub fn render(&self) -> String {
        TextEncoder::new().encode_to_string(&self.0.gather()).expect(VALID)
    }

    fn state(&self, report: &Report) {
        let status = &report.status;
        self.gauges("build_info", "The program's version.", "version", [(report.version.as_str(), 1.0)]);
        self.gauge("lanes", "How many lanes the relay runs.", report.lanes.into());
        self.gauge("ready", "Whether calls can be placed here.", status.ready.into());
        self.gauge("draining", "Whether this relay is sending its calls away.", status.draining.into());
        self.gauge("leader", "Whether this relay keeps its site's ledgers.", status.leader.into());
        self.gauge("callers", "Callers whose edge is this relay.", status.callers as f64);
        self.gauge("standbys", "Callers whose standby is this relay.", status.standbys as f64);
        self.gauge(
            "reload_rejected",
            "Whether the files on disk, or the newest directory, were refused.",
            (report.reloads.problem.is_some()
                || report.directory.problem.is_some() && !report.directory.is_waiting)
                .into(),
        );
        self.gauge(
            "directory_serial",
            "The serial of the directory in force.",
            report.directory_serial as f64,
        );
        let trunks = HEALTHS.map(|health| {
            (health, status.trunks.iter().filter(|trunk| trunk.health == health).count() as f64)
        });
        self.gauges("trunks", "Trunks to other relays.", "health", trunks);
    }

    fn floating(&self, report: &FloatingReport) {
        self.counters("floating", &report.counters);
        let count = |name, help, counts: fn(&AddressReport) -> bool| {
            self.gauge(name, help, report.addresses.iter().filter(|it| counts(it)).count() as f64);
        };
        count("floating_held", "Floating addresses that the relay holds.", AddressReport::is_held);
        count(
            "floating_without_heir",
            "Floating addresses that it holds, and that no sibling could take over.",
            AddressReport::lacks_heir,
        );
        count(
            "floating_without_holder",
            "Addresses that it may hold, and that it knows no holder of.",
            |it| it.holder.is_none(),
        );
        let (name, help) =
            ("floating_problem", "Whether the relay can't serve the floating addresses that it is given.");
        self.gauge(name, help, report.problem.is_some().into());
        let (name, help) =
            ("floating_silent_routers", "Routers through which the relay's probes do not come back.");
        self.gauge(name, help, report.silent_routers().len() as f64);
        let roles = self.family(
            "floating_role",
            "Whether the relay has this role for a floating address.",
            &["address", "role"],
        );
        let clients = self.family(
            "floating_clients",
            "Allocations and parties at an address that it holds.",
            &["address"],
        );
        for it in &report.addresses {
            let address = it.address.address.to_string();
            for role in crate::floating::ROLES {
                roles.with_label_values(&[&address, role]).set((it.role == role).into());
            }
            clients.with_label_values(&[&address]).set(if it.is_held() { it.clients as f64 } else { 0.0 });
        }
    }

    fn records(&self, Records { totals, histograms, archive, .. }: &Records) {
        self.counters("calls", totals);
        let help = "Lines of call records that were not kept, because the disk was slow, full or failing.";
        self.counter("records_unwritten", help, archive.unwritten());
        self.0.register(Box::new(histograms.set_up.clone())).expect(VALID);
        self.0.register(Box::new(histograms.worst_gap.clone())).expect(VALID);
    }

    fn lanes(&self, loads: &[LaneLoad]) {
        let names: Vec<_> = (0..loads.len()).map(|lane| lane.to_string()).collect();
        let each_lane = |name, help, value: fn(&LaneLoad) -> f64| {
            self.gauges(name, help, "lane", names.iter().map(String::as_str).zip(loads.iter().map(value)));
        };
        each_lane("lane_busy_ratio", "The share of its time that the lane works.", |it| it.busy);
        each_lane("lane_input_wait_seconds", "How long the lane's input waits to be read.", |it| {
            it.wait_ms / 1e3
        });
        each_lane("lane_overloaded", "Whether the lane tells its senders that it is short of time.", |it| {
            it.overloaded.into()
        });
        each_lane("lane_suspended_ratio", "The share of its calls that the lane has no time for.", |it| {
            it.suspended
        });
        let overflows = loads.iter().map(|it| LaneCounters { overflows: it.overflows });
        self.labelled_counters("lane", &["lane"], names.into_iter().map(|name| vec![name]).zip(overflows));
    }

    fn links(&self, links: &[Hop], ledgers: &[Ledger]) {
        let each_link = |name, help, value: fn(&Hop) -> f64| {
            let known = links.iter().filter(|link| link.link_status != LinkStatus::Unknown);
            self.gauges(name, help, "to", known.map(|link| (link.to.as_str(), value(link))));
        };
        each_link("link_up", "Whether the link from this site works.", |link| {
            matches!(link.link_status, LinkStatus::Up | LinkStatus::Unsettled).into()
        });
        each_link("link_delay_seconds", "The delay of the link from this site, one way.", |link| {
            link.delay_ms / 1e3
        });
        each_link("link_loss_ratio", "The share of packets that the link loses, before repair.", |link| {
            link.loss.into()
        });
        each_link("link_load_ratio", "The share of the link's capacity that is in use.", |link| {
            link.load.into()
        });
        let reserved = ledgers.iter().map(|ledger| {
            (ledger.to.as_deref().unwrap_or_default(), ledger.peak_mbps / ledger.capacity_mbps)
        });
        let help =
            "The share of a link that is spoken for, backups included; with no `to`, of this site's relays.";
        self.gauges("reserved_ratio", help, "to", reserved);
    }

    fn link_bytes(&self, status: &relay::Status) {
        let help = "Bytes sent over a link; with no `to`, within this site and to its callers.";
        let family = IntCounterVec::new(Opts::new("meshline_link_bytes_total", help), &["to", "purpose"])
            .expect(VALID);
        for (to, bytes) in &status.link_bytes {
            for (purpose, count) in counts(bytes) {
                family.with_label_values(&[to, &purpose]).inc_by(count);
            }
        }
        self.0.register(Box::new(family)).expect(VALID);
    }

    /// Adds a gauge.
    pub fn gauge(&self, name: &str, help: &str, value: f64) {
        self.family(name, help, &[]).with_label_values::<&str>(&[]).set(value);
    }

    /// Adds a gauge with one label.
    pub fn gauges<'a>(
        &self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (&'a str, f64)>,
    ) {
        let family = self.family(name, help, &[label]);
        values.into_iter().for_each(|(label, value)| family.with_label_values(&[label]).set(value));
    }

    fn family(&self, name: &str, help: &str, labels: &[&str]) -> GaugeVec {
        let family = GaugeVec::new(Opts::new(name, help).namespace("meshline"), labels).expect(VALID);
        self.0.register(Box::new(family.clone())).expect(VALID);
        family
    }

    /// Adds a counter.
    pub fn counter(&self, name: &str, help: &str, count: u64) {
        let counter = IntCounter::new(format!("meshline_{name}_total"), help).expect(VALID);
        counter.inc_by(count);
        self.0.register(Box::new(counter)).expect(VALID);
    }

    /// Adds one counter for each of a layer's `totals`.
    pub fn counters(&self, layer: &str, totals: &(impl Clone + Serialize + DocumentedFields)) {
        self.labelled_counters(layer, &[], [(vec![], totals.clone())]);
    }

    /// The same, with a series for each set of label values.
    fn labelled_counters<T: Serialize + DocumentedFields>(
        &self,
        layer: &str,
        labels: &[&str],
        series: impl IntoIterator<Item = (Vec<String>, T)>,
    ) {
        let mut families = BTreeMap::new();
        for (values, totals) in series {
            for (name, count) in counts(&totals) {
                let family = families.entry(name).or_insert_with_key(|name| {
                    let help = T::get_field_docs(name).expect("no counter is renamed").replace('\n', " ");
                    let options = Opts::new(format!("meshline_{layer}_{name}_total"), help);
                    let family = IntCounterVec::new(options, labels).expect(VALID);
                    self.0.register(Box::new(family.clone())).expect(VALID);
                    family
                });
                family.with_label_values(&values).inc_by(count);
            }
        }
    }
}
