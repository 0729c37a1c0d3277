//! A party's [`State`], read from its session.

use party::{Carried, Grants, IceProof, Proof, State};
use wire::{Instant, Leg};

use crate::path::Path;
use crate::session::Session;
use crate::{Admission, Agent, Lead};

impl Session {
    /// Its lead and its best path, if its party is admitted here and is surely at that address.
    pub fn lead_and_path(&self, now: Instant) -> Option<(&Lead, &Path)> {
        let lead = self
            .election
            .lead()
            .filter(|it| self.election.is_edge() && !self.is_denied && it.ticket().is_some())?;
        Some((lead, self.paths.peek_best(now).filter(|it| !it.may_be_anothers(now) && !it.is_claimed())?))
    }
}

impl Agent {
    /// The state of the party of `leg`, if it is admitted and this relay is its edge.
    ///
    /// There is none while its address may be another's, or if it has shown more users than a message can name.
    pub fn state(&self, now: Instant, leg: Leg) -> Option<State> {
        let session = &self.sessions[self.sessions.of(leg)?];
        let (lead, path) = session.lead_and_path(now)?;
        let Admission::Admitted(ticket, video) = lead.admission.clone() else { return None };

        let proof = IceProof {
            ufrag: session.claims.ufrag(),
            password: session.key.password.clone(),
            issuer: session.signer,
            users: session.shown.users_beside(session.claims.user)?,
            generation: path.origin.generation,
            priority: path.origin.priority,
            follows_media: session.follows_media,
            is_sidecar: session.is_sidecar,
            signing: path.signer.as_ref().map(|it| it.signing(session.own_password.as_deref())),
        };
        let mut streams = session.media.classifier.streams();
        streams.sort_unstable();
        let (epoch, repeats_within, least_age) =
            (lead.epoch, lead.repeats_within, session.media.floor.named());
        Some(State {
            address: path.address,
            proof: Proof::Ice(proof),
            least_round_trip: path.last_mile.least()?,
            calls: vec![Carried { leg, epoch, ticket, video, least_age, streams, repeats_within }],
            grants: Grants::default(),
        })
    }
}
