//! The election of a party on a [floating address](crate::floating), whose heir stands in for the edge's siblings.

use wire::access::Epoch;
use wire::{Instant, RelayId};

use super::{Election, RANKS, Role};
use crate::Lead;
use crate::session::{Session, Shared};

impl Election {
    /// Whether it has heard of a refusal, or of a later edge than that of this `lead`.
    pub fn knows_better_than(&self, lead: &Lead) -> bool {
        self.is_refused()
            || self
                .lead
                .as_ref()
                .is_some_and(|own| own.epoch.moves > lead.epoch.moves && own.edge != lead.edge)
    }
}

impl Session {
    /// The relay that takes over with the address.
    pub(super) fn heir(&self) -> Option<RelayId> {
        self.afloat.as_ref()?.heir
    }

    /// Becomes the edge, from a `lead` that is so many `terms` old. Each term since may have raised its epoch.
    pub fn succeed(&mut self, now: Instant, shared: &mut Shared, lead: Lead, terms: u64) {
        let known = self.election.lead.as_ref().map_or(0, |it| it.epoch.moves);
        let skipped = u32::try_from(terms.saturating_sub(1)).unwrap_or(u32::MAX).saturating_mul(RANKS);
        let epoch = Epoch { moves: lead.epoch.moves.max(known).saturating_add(skipped), ..lead.epoch };
        (self.election.lead, self.election.role) =
            (Some(Lead { epoch, has_heir: false, ..lead }), Role::Candidate);
        self.take_over(now, shared);
    }

    /// Names the heir as the standby, and tells the other sites whether to wait for it.
    pub fn on_new_heir(&mut self, now: Instant, shared: &mut Shared) {
        let has_heir = self.heir().is_some();
        let Some(lead) = self.own_lead() else { return };
        if std::mem::replace(&mut lead.has_heir, has_heir) != has_heir {
            lead.revision += 1;
            lead.successors.clone().into_iter().for_each(|to| self.update(shared, to));
        }
        self.attach(now, shared);
    }
}
