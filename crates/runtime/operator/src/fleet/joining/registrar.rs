//! The operator's side of joins and departures.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::slice;
use std::time::SystemTime;

use directory::Version;
use wire::{PublicKey, Secret};

use super::batch::{Applicant, Batch, Outcome, Place};
use super::message::{Answer, Application, Ephemeral, open, seal};
use super::server::Desk;
use crate::document::{self, Document};
use crate::fleet::applied::{Applied, remembered_removals};
use crate::fleet::{self, Options, cells, furnish, hosts};
use crate::publish::{Change, Edition, preamble};
use crate::{Listing, Problem, admin, publish, secrets};
use config::DIRECTORY_FILE;
use config::record::{Defaults, Record};

/// Adds to a fleet the hosts that have its token, and takes out those that leave.
pub struct Registrar {
    /// The list of hosts, which need not exist yet.
    pub list: PathBuf,
    /// The fleet's folder.
    pub out: PathBuf,
    /// As for [`fleet::write`].
    pub options: Options,
    /// What a host must have.
    pub token: Token,
    /// Publishes a change from the directory at a path, and gives the new file if the fleet confirmed it. An error refuses
    /// the host.
    pub publish: fn(&Path, &Change) -> Result<Option<String>, Problem>,
    /// Is told of each host that was admitted, refused or taken out.
    pub log: fn(&str),
}

/// The secret that lets a host join.
pub enum Token {
    /// One for the registrar's whole run.
    Fixed(Secret),
    /// Whatever a file holds at each join, so that replacing the file shuts out the former one.
    InFile(PathBuf),
}

impl Token {
    /// When its file was written. One without a file is new in this run.
    fn date(&self) -> SystemTime {
        match self {
            Self::Fixed(_) => SystemTime::now(),
            Self::InFile(path) => {
                path.metadata().and_then(|it| it.modified()).unwrap_or(SystemTime::UNIX_EPOCH)
            }
        }
    }

    /// Its present value.
    pub fn read(&self) -> Result<Secret, Problem> {
        match self {
            Self::Fixed(secret) => Ok(*secret),
            Self::InFile(path) => secrets::read(path),
        }
    }
}

/// An answer, unless the request was not sealed with the token.
type Sealed = Option<Vec<u8>>;

/// What came of a batch: for each applicant, and for each leaver.
type Verdicts = (Vec<Result<Answer, Problem>>, Vec<Result<(), Problem>>);

impl Registrar {
    /// The sealed answer to a request, unless that was not sealed with the token.
    pub fn answer(&self, request: &[u8]) -> Option<Vec<u8>> {
        self.answer_all(&[request], &[], None).0.pop()?
    }

    /// The present token, and the application in a `request` that was sealed with it.
    pub(super) fn open(&self, request: &[u8]) -> Option<(Secret, Application)> {
        let token = self.token.read().inspect_err(|it| (self.log)(&format!("nobody can join: {it}"))).ok()?;
        Some((token, open(&token, &[], request)?))
    }

    /// The answers to many `requests`, and what came of taking out the `leavers`. It tells the `desk` what the fleet confirms.
    pub(super) fn answer_all(
        &self,
        requests: &[&[u8]],
        leavers: &[PublicKey],
        desk: Option<&Desk>,
    ) -> (Vec<Sealed>, Vec<Result<(), Problem>>) {
        let read = |request: &&[u8]| {
            let ((token, application), own) = (self.open(request)?, Ephemeral::new());
            Some((own.mix(&token, application.ephemeral)?, own, application, token))
        };
        let (opened, mut applicants) = (Vec::from_iter(requests.iter().map(read)), Vec::new());
        let parsed = Vec::from_iter(
            opened
                .iter()
                .flatten()
                .map(|it| applicant(&it.2, it.3, self.token.date()).map(|it| applicants.push(it))),
        );
        let (verdicts, departures) = self.decide(&applicants, leavers, desk);
        let (mut parsed, mut verdicts) = (parsed.into_iter(), verdicts.into_iter());
        let answer = |(request, opened): (&&[u8], &Option<(_, Ephemeral, Application, _)>)| {
            let (key, own, application, _) = opened.as_ref()?;
            let answer = parsed.next()?.and_then(|()| verdicts.next().expect("each has one")).unwrap_or_else(
                |problem| {
                    (self.log)(&format!("{} was refused: {}", application.address, problem.in_full()));
                    Answer::Refused { what: problem.to_string(), remedy: problem.remedy().into() }
                },
            );
            let sealed = seal(key, request, serde_json::to_vec(&answer).expect("it is plain data"));
            Some([&own.public().0[..], &sealed].concat())
        };
        (requests.iter().zip(&opened).map(answer).collect(), departures)
    }

    /// Takes out the relays that are `dead`. That is asked only once no other command is in the way.
    pub(super) fn forget(&self, dead: impl FnOnce() -> Vec<PublicKey>, desk: &Desk) -> Result<(), Problem> {
        let _lock = fleet::lock(&self.out)?;
        match &dead()[..] {
            [] => Ok(()),
            keys => self.amend(&[], keys, Some(desk)).map(drop),
        }
    }

    /// If a batch is refused as a whole, or there is no fleet yet, each applicant is taken by itself.
    fn decide(&self, applicants: &[Applicant], leavers: &[PublicKey], desk: Option<&Desk>) -> Verdicts {
        let outcome = fleet::lock(&self.out).and_then(|_lock| match (applicants, leavers) {
            ([first], []) if !self.out.join(DIRECTORY_FILE).exists() => {
                Ok((vec![self.found(first)], Vec::new()))
            }
            _ => self.amend(applicants, leavers, desk),
        });
        outcome.unwrap_or_else(|problem| match (applicants, leavers) {
            ([_], []) => (vec![Err(problem)], Vec::new()),
            ([], _) => (Vec::new(), vec![Err(problem); leavers.len()]),
            _ => {
                let departures =
                    if leavers.is_empty() { Vec::new() } else { self.decide(&[], leavers, desk).1 };
                (
                    applicants.iter().flat_map(|it| self.decide(slice::from_ref(it), &[], desk).0).collect(),
                    departures,
                )
            }
        })
    }

    /// Makes a new fleet. If the host is its only relay, there is nobody to ask, and that will have the only copy.
    fn found(&self, Applicant { application, text: line, .. }: &Applicant) -> Result<Answer, Problem> {
        let Application { address, ref state, is_ephemeral, .. } = **application;
        if is_ephemeral {
            return Err(Problem::new(
                "a fleet's first host can't be ephemeral",
                "let a lasting host join first",
            ));
        }
        let with_line = |text: &str| self.list_with(text, &[(address, Some(line))], &BTreeMap::new());
        let list = Document { text: with_line(&self.read_list()?.text), path: self.list.clone() };
        let placed = fleet::write_listed(&list, &self.out, &self.options, state.clone())?.placed;
        document::update(&self.list, |text| Ok(Some(with_line(text))))?;
        let path = self.out.join(DIRECTORY_FILE);
        let is_published = Listing::read(&path)?.directory.relays().count() == 1
            || (self.publish)(&path, &Change { is_enrolment: true, ..Change::default() })?.is_some();
        let relay = placed.into_iter().find(|it| it.address == address).expect("it was listed");
        self.admit(address, [&relay.name; 2], &publish::provisional(&path)?.file(), is_published)
    }

    /// Amends the fleet's directory. The operator's files get nothing of a host that is refused.
    fn amend(
        &self,
        applicants: &[Applicant],
        leavers: &[PublicKey],
        desk: Option<&Desk>,
    ) -> Result<Verdicts, Problem> {
        let (out, path) = (&self.out, self.out.join(DIRECTORY_FILE));
        let (draft, _) = Edition::read_or(&path, desk.and_then(Desk::last_valid_file).as_deref())?;
        let mut record = Record::read(&preamble::with_record(&draft.file, remembered_removals(out)?))?;
        let mut applied = Applied::read(out, &draft.listing, &record)?;
        if !self.list.exists() {
            // It then removes nobody, once a line has been added to it.
            applied.lines.clear();
        }
        let listed: Vec<_> = hosts::lines(&self.read_list()?, &applied.addresses()).flatten().collect();
        cells::learn(&mut record, &listed, &draft.listing.directory, &applied, out);
        let (given, outcome) = (&self.options, Default::default());
        let batch = Batch {
            applicants,
            leavers,
            draft: (&draft.listing.directory, &record),
            given,
            applied: &applied,
            out,
            outcome,
        };
        let confirmed = self.propose(&batch, &draft)?;
        let mut outcome = batch.outcome.into_inner().expect("the amendment was made");
        if self.options.asks_relays {
            let ids = Vec::from_iter(outcome.places.iter().flatten().map(|place| place.id));
            cells::ask_for_limits(&mut outcome.record, &outcome.listing.directory, &ids, out);
        }
        let is_published = confirmed.is_some();
        let file = confirmed.map_or_else(|| publish::provisional_for(&path, &outcome.listing), Ok)?;
        let admit = |(applicant, place): (_, &Result<Place, _>)| {
            self.furnish(applicant, &place.clone()?, &outcome, &file, is_published)
        };
        let answers = applicants.iter().zip(&outcome.places).map(admit).collect();
        let before = &outcome.base.listing.directory;
        for (&key, _) in leavers.iter().zip(&outcome.departures).filter(|it| it.1.is_ok()) {
            if let Some(id) = fleet::with_key(before, key) {
                (self.log)(&format!("{} has left", before.relay_name(id)));
            }
        }
        let version = is_published.then(|| publish::version_of(&file));
        self.update_list(applicants, leavers, &outcome, applied, version)?;
        if let Some((version, desk)) = version.zip(desk) {
            desk.note(Edition { version, file, listing: outcome.listing });
        }
        Ok((answers, outcome.departures))
    }

    /// Gives the new file, if the fleet confirms the `batch`. Otherwise its joins wait in the operator's file for
    /// `meshline publish`. Its departures fail, since those relays may have returned by then.
    fn propose(&self, batch: &Batch, draft: &Edition) -> Result<Option<String>, Problem> {
        let change = Change {
            amendment: Some(&|fleet, listing| batch.amend(fleet, listing)),
            // An old file may not know the relay that is to be replaced as it is now.
            needs_newest_file: batch.applicants.iter().any(|it| it.application.replaces),
            is_enrolment: true,
            token: batch.applicants.iter().rfind(|it| it.application.is_ephemeral).map(|it| it.token),
            last_valid_file: Some(draft),
            ..Change::default()
        };
        let path = self.out.join(DIRECTORY_FILE);
        let confirmed = (self.publish)(&path, &change)?;
        if confirmed.is_none() && batch.outcome.borrow().is_none() {
            change.amended(draft, draft)?;
        }
        if confirmed.is_none() {
            let base = batch.fail_departures();
            document::update(&path, |file| {
                let amended = Edition::parse(&path, file.into()).and_then(|it| change.amended(&it, &base));
                Ok(amended.ok().map(|it| it.file))
            })?;
        }
        Ok(confirmed)
    }

    /// Brings the list of hosts up to date with a batch, and with it the note of what has been `applied`.
    fn update_list(
        &self,
        applicants: &[Applicant],
        leavers: &[PublicKey],
        outcome: &Outcome,
        mut applied: Applied,
        confirmed: Option<Version>,
    ) -> Result<(), Problem> {
        let (known, mut edits, before) = (applied.addresses(), Vec::new(), &outcome.base.listing.directory);
        for (&key, _) in leavers.iter().zip(&outcome.departures).filter(|it| it.1.is_ok()) {
            let address = fleet::with_key(before, key).and_then(|id| before.member(id)).map(|it| it.address);
            let gone = applied.lines.extract_if(.., |line| line.key == key || Some(line.address) == address);
            edits.extend(gone.map(|line| (line.address, None)));
        }
        for (applicant, place) in applicants.iter().zip(&outcome.places) {
            if let Ok(Place { line: Some(line), .. }) = place {
                applied.lines.retain(|it| it.address != line.address);
                applied.lines.push(line.clone());
                edits.push((line.address, Some(&applicant.text)));
            }
        }
        if edits.is_empty() {
            return Ok(());
        }
        let old_date = self.list.metadata().and_then(|it| it.modified()).ok();
        let old_date = old_date.filter(|_| self.read_list().is_ok_and(|it| applied.check_age(&it).is_err()));
        document::update(&self.list, |text| Ok(Some(self.list_with(text, &edits, &known))))?;
        match old_date {
            // A list that is out of date must go on looking so.
            Some(date) => fs::File::open(&self.list)
                .and_then(|it| it.set_modified(date))
                .map_err(|error| Problem::io("write", &self.list, &error))?,
            None => applied.note_list(&self.read_list()?),
        }
        applied.note_join(confirmed.is_some(), &self.out)?;
        if let Some(version) = confirmed {
            applied.note_amended(version);
            applied.settle(&outcome.listing.directory, &outcome.record);
            applied.note_confirmed();
        }
        applied.write(&self.out)
    }

    /// Makes the folder of an `applicant` who has got a `place`. That of an ephemeral host is not kept.
    fn furnish(
        &self,
        Applicant { application, host, .. }: &Applicant,
        &Place { id, is_new, ref line, .. }: &Place,
        Outcome { listing, record, defaults, .. }: &Outcome,
        file: &str,
        is_published: bool,
    ) -> Result<Answer, Problem> {
        let (directory, state) = (&listing.directory, application.state.clone().or(defaults.state.clone()));
        if is_new {
            furnish::clear_former_folder(&self.out, directory, id)?;
        }
        let defaults = Defaults { state, ..defaults.clone() };
        fleet::furnish_or_refit(&self.out, listing, (id, None), (record, &defaults), false)?
            .inspect(|it| (self.log)(it));
        let answer = self.admit(
            application.address,
            [&directory.relay_name(id), &directory.unique_name(id)],
            file,
            is_published,
        );
        if line.is_none() {
            if let Some(kept) = directory.member(id).map(|it| it.rate).filter(|&it| host.rate > Some(it)) {
                (self.log)(&format!(
                    "{} keeps mbps={} from the directory",
                    directory.relay_name(id),
                    kept.as_mbps()
                ));
            }
            fs::remove_dir_all(fleet::folder(&self.out, directory, id)).ok();
        }
        answer
    }

    /// The answer for the host at `address`: its folder, and the directory `file` to start with.
    fn admit(
        &self,
        address: SocketAddr,
        [name, unique_name]: [&String; 2],
        file: &str,
        is_published: bool,
    ) -> Result<Answer, Problem> {
        let folder = self.out.join(name.replace('/', "-"));
        // The record of a directory that is not confirmed may be old.
        furnish::list_publishers(&folder, if is_published { file } else { "" }, &self.out)?;
        let mut files = read_folder(&folder)?;
        self.renew_keys(unique_name, &mut files)?;
        let version = publish::version_of(file);
        files.insert(DIRECTORY_FILE.into(), file.into());
        let outcome = if is_published { "is confirmed" } else { "is NOT confirmed" };
        (self.log)(&format!("{address} is {name}; directory {version} {outcome}"));
        Ok(Answer::Admitted { name: name.clone(), files, is_published })
    }

    /// A host that replaces another must have neither that one's key, nor any of the fleet's that has since been changed.
    fn renew_keys(&self, relay: &str, files: &mut BTreeMap<String, String>) -> Result<(), Problem> {
        files.remove("relay.key");
        files.insert("fleet.key".into(), Document::read(&self.out.join("fleet.key"))?.text);
        for name in ["metrics.key", "turn.secret", "admin.key"] {
            let path = self.out.join(name);
            let Some(text) = files.get_mut(name).filter(|_| path.exists()) else { continue };
            *text = match name {
                "admin.key" => String::from(admin::token_of(&secrets::read(&path)?, relay)) + "\n",
                _ => Document::read(&path)?.text,
            };
        }
        Ok(())
    }

    fn read_list(&self) -> Result<Document, Problem> {
        let blank = || Ok(Document { path: self.list.clone(), text: String::new() });
        if self.list.exists() { Document::read(&self.list) } else { blank() }
    }

    /// The `text` of the list of hosts with these `edits`. Each gives the line for an address, or takes that out.
    fn list_with(
        &self,
        text: &str,
        edits: &[(SocketAddr, Option<&String>)],
        known: &BTreeMap<String, SocketAddr>,
    ) -> String {
        let (list, mut edits) = (Document { path: self.list.clone(), text: text.into() }, edits.to_vec());
        let (mut edited, mut copied) = (String::new(), 0);
        for old in hosts::lines(&list, known).flatten().filter(|it| it.store.is_none()) {
            if let Some((_, line)) = edits.extract_if(.., |it| it.0 == old.address).last() {
                edited.extend([&text[copied..old.line.start], line.map_or("", |it| it)]);
                let rest = document::lines(&text[old.line.end..]).next();
                copied = old.line.end
                    + rest.filter(|it| line.is_none() && it.trim().is_empty()).map_or(0, str::len);
            }
        }
        let new = BTreeMap::from_iter(edits).into_values().flatten();
        new.fold(edited + &text[copied..], |text, line| {
            format!("{}\n{line}\n", text.trim_end()).trim_start().into()
        })
    }
}

fn applicant(
    application @ Application { address, words, keys, .. }: &Application,
    token: Secret,
    token_date: SystemTime,
) -> Result<Applicant<'_>, Problem> {
    let is_own = |word: &String| !word.starts_with("keys=") && !word.starts_with("store=");
    let is_one_word = |word: &String| !word.contains(|c: char| c.is_whitespace() || c == '#');
    if !words.iter().all(|word| is_own(word) && is_one_word(word)) {
        return Err(Problem::new("this is not a relay's line", hosts::SHAPE));
    }
    let text = format!("{address} {} keys={}", words.join(" "), keys.map(String::from).join(","));
    let host = hosts::host(&text, 0..0, &BTreeMap::new()).map_err(|it| Problem::new(it, hosts::SHAPE))?;
    Ok(Applicant { application, text, host, token, token_date })
}

/// The text files in `folder`, by name.
fn read_folder(folder: &Path) -> Result<BTreeMap<String, String>, Problem> {
    let entries = fs::read_dir(folder).map_err(|error| Problem::io("read", folder, &error))?;
    let read = |entry: fs::DirEntry| {
        Some((entry.file_name().into_string().ok()?, fs::read_to_string(entry.path()).ok()?))
    };
    Ok(entries.flatten().filter_map(read).collect())
}
