//! Shortest paths over the site graph, by Dijkstra's algorithm.
//!
//! The graph is complete, so the textbook array form of Dijkstra's algorithm beats a heap, and
//! it needs no graph to be built for each set of weights.

use wire::{Path, SiteId, Span};

use crate::Table;

const UNREACHED: Span = Span(u64::MAX);

#[derive(Clone, Copy, Debug)]
struct Node {
    cost: Span,
    before: SiteId,
    sites: u8,
    done: bool,
}

/// A shortest-path tree from one site.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    nodes: Vec<Node>,
}

impl Tree {
    /// Grows the tree from `root` until it reaches `goal`, or every site. `weigh` gives a link's cost, or `None` to
    /// exclude it.
    ///
    /// A cost must never be less than the link's latency. Most links can then be ruled out without calling `weigh`.
    pub fn grow(
        table: &Table,
        root: SiteId,
        goal: Option<SiteId>,
        weigh: impl Fn(SiteId, SiteId) -> Option<Span>,
    ) -> Self {
        let unreached = Node { cost: UNREACHED, before: root, sites: 0, done: false };
        let mut nodes = vec![unreached; table.lsas().len().max(root.index() + 1)];
        nodes[root.index()] = Node { cost: Span::ZERO, sites: 1, ..unreached };

        let mut nearest = Some(root);
        while let Some(from) = nearest.take().filter(|&site| Some(site) != goal) {
            nodes[from.index()].done = true;
            let Node { cost: so_far, sites, .. } = nodes[from.index()];
            let may_go_on = usize::from(sites) < Path::MAX_SITES;
            let mut least = UNREACHED;
            let lsa = table.lsas().get(from.index()).map_or(&[][..], |lsa| &lsa.links);
            let bound = goal.and_then(|goal| nodes.get(goal.index())).map_or(UNREACHED, |goal| goal.cost);
            for (index, node) in nodes.iter_mut().enumerate() {
                let to = SiteId(index as u8);
                let floor = so_far + lsa.get(index).map_or(Span::ZERO, |link| link.delay());
                if floor < node.cost.min(bound)
                    && may_go_on
                    && let Some(cost) = weigh(from, to).map(|weight| so_far + weight)
                    && cost < node.cost
                {
                    *node = Node { cost, before: from, sites: sites + 1, done: false };
                }
                if node.cost < least && !node.done {
                    (least, nearest) = (node.cost, Some(to));
                }
            }
        }
        Self { nodes }
    }

    /// What the path to `site` costs.
    pub fn cost_to(&self, site: SiteId) -> Option<Span> {
        self.nodes.get(site.index()).map(|node| node.cost).filter(|&cost| cost != UNREACHED)
    }

    /// The path from the root to `site`.
    pub fn path_to(&self, site: SiteId) -> Option<Path> {
        self.cost_to(site)?;
        let backwards = std::iter::successors(Some(site), |site| Some(self.nodes[site.index()].before));
        Path::new(backwards.take(self.nodes[site.index()].sites.into())).map(Path::reversed)
    }
}

#[cfg(test)]
mod tests {
    use petgraph::graphmap::UnGraphMap;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_petgraph(links in proptest::collection::vec((0..7u8, 0..7u8, 1..200u64), 0..20)) {
            let table = Table::of(7, &links);
            let mut graph: UnGraphMap<u8, u64> = links.iter().copied().collect();
            graph.add_node(0);
            let oracle = petgraph::algo::dijkstra(&graph, 0, None, |(_, _, &millis)| millis);

            let weigh = |from, to| Some(table.link(from, to)).filter(|link| link.works()).map(|link| link.delay());
            for site in (0..7).map(SiteId) {
                let expected = oracle.get(&site.0).map(|&millis| Span::from_millis(millis));
                for goal in [None, Some(site)] {
                    let path = Tree::grow(&table, SiteId(0), goal, weigh).path_to(site);
                    prop_assert_eq!(path.map(|path| table.delay(&path)), expected);
                }
            }
        }
    }
}
