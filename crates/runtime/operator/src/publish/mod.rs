//! The operator's side of the signed directory: signing the file, and having the fleet confirm it.
//!
//! The head of the operator's file names the last directory that was confirmed from it, whatever has been edited since.
//! So a fleet that has a newer one has a change that this file lacks.
//!
//! - `proposal`: one attempt to replace the fleet's directory
//! - `survey`, `voting`: asking the relays
//! - `exclusions`: the denials and removals that every next directory keeps
//! - `departed`: removed relays that may still run
//! - `guards`: changes that are refused
//! - `rotation`: which secrets the fleet has
//! - `unconfirmed`: the directories that were sent from the file since
//! - `last_valid`: a copy of the file from before any typo

mod cells;
mod departed;
mod exclusions;
mod guards;
pub mod last_valid;
mod proposal;
pub(crate) mod rotation;
mod survey;
mod unconfirmed;
mod voting;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use directory::{Head, Signed, Version, Voters};
use wire::{CellId, Identity, RelayId};

pub use self::departed::{Departed, Removal};
use self::exclusions::Exclusions;
use self::proposal::{Attempt, Proposal};
pub use self::voting::Poll;
use crate::document::{self, Document};
use crate::{Listing, Problem, secrets};
pub use config::Edition;
pub(crate) use config::{eras, preamble, public_key, version_of};

/// The publisher's key, beside the directory.
pub const KEY_FILE: &str = "publisher.key";

/// How long it goes on trying.
const PATIENCE: Duration = Duration::from_secs(10);

/// An edit of a listing. It is made in the fleet's directory, which is its first argument, and then in the operator's file.
pub type Amendment<'a> = &'a dyn Fn(&Edition, &mut Listing) -> Result<(), Problem>;

/// What to publish, and how.
#[derive(Default)]
pub struct Change<'a> {
    /// An edit to make in the fleet's directory. Without one, the operator's file replaces that.
    pub amendment: Option<Amendment<'a>>,
    /// Whether the amendment is refused if the operator's file lacks somebody else's change.
    pub needs_newest_file: bool,
    /// The admin URLs of the relays to give it to. By default, the first in the directory that answers.
    pub to: Vec<String>,
    /// The least serial with which to overrule a newer directory, and voters that do not answer.
    pub serial: Option<u64>,
    /// Whether what it overrules is a thief's, of which nothing is to be kept.
    pub is_after_theft: bool,
    /// The relays, by name, and the issuers, by key, that may be listed though their keys were removed.
    pub readmitted: Vec<String>,
    /// Whether it is made only for hosts that join or leave. Relays that are cut off are then not waited for, unless it does more.
    pub is_enrolment: bool,
    /// The token with which its hosts join.
    pub token: Option<wire::Secret>,
    /// The operator's file as it last could be read. While that has a mistake, an amendment goes by this, and leaves it alone.
    pub last_valid_file: Option<&'a Edition>,
    /// The epochs in which cells have been seen to serve. The directory records the first that it is given for each.
    pub epochs: BTreeMap<CellId, u64>,
}

impl Change<'_> {
    /// The `edition`, with any amendment that this makes in the `fleet`'s directory.
    pub(crate) fn amended(&self, edition: &Edition, fleet: &Edition) -> Result<Edition, Problem> {
        let mut listing = edition.listing.clone();
        self.amendment.map_or(Ok(()), |amend| amend(fleet, &mut listing))?;
        Ok(edition.with_listing(listing))
    }
}

/// A directory that the fleet has confirmed.
pub struct Confirmed {
    /// Its version.
    pub version: Version,
    /// Its file.
    pub file: String,
    /// In words, what the operator's file has changed, and what has been kept that it lacked.
    pub changes: Vec<String>,
    /// The relay that was given it.
    pub url: String,
    /// How many voters had it in force and on disk.
    pub disks: usize,
    /// How many voters there are.
    pub voters: usize,
    /// The relays that were not seen to have it in force.
    pub unreached: Unreached,
    /// How to ask them again.
    pub poll: Poll,
}

/// How many relays were not seen to have a directory in force.
#[derive(Clone, Copy, Default)]
pub struct Unreached {
    /// Those that were asked.
    pub silent: usize,
    /// Those that were not, in a large fleet.
    pub unasked: usize,
    /// Whether some were overruled, and may keep leases by a directory of their own. Otherwise none starts a call without it.
    pub may_keep_leases: bool,
}

/// Keeps other commands out of the folder of the directory at `path`, until the result is dropped.
pub fn lock(path: &Path) -> Result<File, Problem> {
    let folder = document::folder_of(path);
    File::open(folder)
        .and_then(|it| it.lock().map(|()| it))
        .map_err(|error| Problem::io("lock", folder, &error))
}

/// Publishes a `change` from the directory at `path`, whose [`lock`] must be held.
///
/// The outer error is a refusal, which trying again would not change. The inner one is that too few relays confirmed it;
/// it may be in force all the same.
pub fn publish(path: &Path, change: &Change) -> Result<Result<Confirmed, Problem>, Problem> {
    let (mut began, mut joint) = (Instant::now(), None::<Confirmed>);
    // A change of voters takes two directories. The second drops the former voters, once they have confirmed the first.
    // If the change removes any of them, it waits for the second. Otherwise it is in the first.
    let (mut demoted, mut is_first_try, mut relisted) = (None, true, BTreeSet::new());
    let nothing = Change {
        amendment: Some(&|_, _| Ok(())),
        to: change.to.clone(),
        last_valid_file: change.last_valid_file,
        ..Change::default()
    };
    loop {
        let (change, confirmed) = joint.as_ref().map_or((change, None), |it| (&nothing, Some(it.version)));
        let proposal = Proposal::new(path, change, began.elapsed(), [confirmed, demoted])?;
        relisted.extend(proposal.relisted());
        match proposal.attempt()? {
            Attempt::Confirmed(it, has_former_voters) => {
                let mut confirmed = match joint.take() {
                    Some(Confirmed { unreached, changes, .. }) => Confirmed { unreached, changes, ..*it },
                    None => *it,
                };
                if !has_former_voters {
                    confirmed.changes.extend(crate::fleet::certify_again(path, &confirmed.file, &relisted));
                    return Ok(Ok(confirmed));
                }
                (began, joint, is_first_try) = (Instant::now(), Some(confirmed), true);
                continue;
            }
            Attempt::Demoted(version) => {
                (began, demoted, is_first_try) = (Instant::now(), Some(version), true);
                continue;
            }
            // One survey of a large or slow fleet can take all that time.
            Attempt::Again(_) if is_first_try || began.elapsed() < PATIENCE => is_first_try = false,
            Attempt::Again(problem) | Attempt::Failed(problem) => return Ok(Err(problem)),
        }
        // Two publishers that were in each other's way must not try again together.
        sleep(Duration::from_millis(50 + u64::from(secrets::random().0[0])));
    }
}

/// Where a fleet stands.
pub(crate) struct Newest {
    /// Its newest directory, with the secrets that its voters have now. If no relay answers, the operator's file.
    pub edition: Edition,
    /// The relays that answered. In a large fleet only some are asked.
    pub answering: BTreeSet<RelayId>,
    /// Whether they are a quorum of its voters.
    pub has_quorum: bool,
    /// Whether a change would now get other voters, and could be confirmed.
    pub has_better_voters: bool,
    /// Whether a change would merge an overruled directory.
    pub has_unmerged: bool,
    /// The operator's file, or the last valid one.
    pub draft: Edition,
    /// What is wrong with that file now.
    pub mistake: Option<Problem>,
}

/// Asks the fleet whose file is at `path`. See [`Change::last_valid_file`].
pub(crate) fn newest(path: &Path, last_valid_file: Option<&Edition>) -> Result<Newest, Problem> {
    let office = survey::Office::open(path, last_valid_file)?;
    let survey = office.survey(&[], false, survey::VOTE_TIMEOUT);
    let (votes, voters) = (&survey.answers.votes, survey.newest.voters());
    let has_quorum = votes.short_of_quorum(&voters, |_| survey.is_shown).is_none();
    let has_better_voters = has_quorum && survey.choose_voters(&voters, &survey.newest, false) != voters;
    let (secrets, answering) =
        (rotation::entries(&survey.newest, votes, document::folder_of(path)), votes.relays());
    let has_unmerged = !survey.unmerged.is_empty();
    let (edition, survey::Office { draft, mistake, .. }) = (survey.newest.with_record(secrets), office);
    Ok(Newest { edition, answering, has_quorum, has_better_voters, has_unmerged, draft, mistake })
}

/// Checks the directory at `path`, and signs it in place without asking any relay, which is safe only while none has
/// another. It gets this `serial`, or else the next one if it has changed.
pub fn sign(path: &Path, serial: Option<u64>) -> Result<Signed, Problem> {
    let (file, publisher) = (Document::read(path)?.text, publisher(path)?);
    let file =
        preamble::with_few_voters(&file, &Listing::parse(path, file.clone())?.directory, Voters::default());
    let (head, text) = Head::split(&file);
    let is_changed = Signed::open(&file, &[publisher.signing_key()]).is_err();
    let next = head.map_or(0, |head| head.version.serial).saturating_add(is_changed.into());
    let signed = Signed::new(text, serial.unwrap_or(next), &publisher);
    document::update(path, |_| Ok(Some(signed.file())))?;
    Ok(signed)
}

/// The `text` as a fleet's first directory, to be written at `path`.
pub(crate) fn first(path: &Path, text: &str) -> Result<Signed, Problem> {
    Listing::parse(path, text.into())?;
    Ok(Signed::new(text, 1, &publisher(path)?))
}

/// Signs the directory at `path` in place, as one that overrules all others. No relay is given it, so it is in force only
/// where it is copied to. Its serial owes nothing to theirs, which may be the last there is.
///
/// Returns its version, and in words what it has kept of the directories that relays show.
pub fn sign_to_overrule(path: &Path, change: &Change) -> Result<(Version, Vec<String>), Problem> {
    let office = survey::Office::open(path, None)?;
    Listing::check_portable(&office.draft.file)?;
    let survey = office.survey_for(change, survey::VOTE_TIMEOUT);
    let exclusions = Exclusions::new(&office, &survey, change);
    exclusions.check(&office.draft)?;
    cells::check(&office.draft, &survey.newest)?;
    let serial = eras::first_serial(change.serial.unwrap_or(0), 0);
    let next = exclusions.kept_in(&office.draft).succeeding(&survey.newest);
    let next = next.with_record(exclusions.merged().chain(eras::begun(serial, change.is_after_theft)));
    let voters = Voters { former: Default::default(), ..next.voters() };
    let issuers = next.former_issuers_after(&survey.newest);
    let text = preamble::rewrite(&next.file, None, &next.listing.directory, &voters, &issuers);
    let signed = Signed::new(&text, serial, &office.publisher);
    document::update(path, |_| Ok(Some(signed.file())))?;
    let certified =
        crate::fleet::certify_again(path, &signed.file(), &survey.relisted.iter().copied().collect());
    Ok((signed.version(), [exclusions.remarks(&office.draft), certified].concat()))
}

/// The directory at `path`, for a new relay to start with. If it is yet to be published it gets serial 0, so that it can
/// replace none that was.
pub(crate) fn provisional(path: &Path) -> Result<Signed, Problem> {
    let (file, publisher) = (Document::read(path)?.text, publisher(path)?);
    let unpublished = |_| Signed::new(Head::split(&file).1, 0, &publisher);
    Ok(Signed::open(&file, &[publisher.signing_key()]).unwrap_or_else(unpublished))
}

/// The same, for a `listing` that the file at `path` may not have.
pub(crate) fn provisional_for(path: &Path, listing: &Listing) -> Result<String, Problem> {
    match Listing::read(path)? == *listing {
        true => provisional(path).map(|it| it.file()),
        false => Ok(Signed::new(&listing.text(), 0, &publisher(path)?).file()),
    }
}

/// The publisher's key beside the directory at `path`, and the one in `publisher.pub`, which differs while one replaces the other.
pub(crate) fn keys(path: &Path) -> Result<Vec<wire::PublicKey>, Problem> {
    Ok([publisher(path)?.signing_key()].into_iter().chain(public_key(path)).collect())
}

fn publisher(path: &Path) -> Result<Identity, Problem> {
    secrets::read(&path.with_file_name(KEY_FILE)).map(|secret| Identity::new(&secret))
}
