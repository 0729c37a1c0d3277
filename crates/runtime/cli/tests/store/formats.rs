//! What released programs stored opens in this one. The samples are in `tests/formats/mailbox`.

use std::fs;
use std::path::Path;

use mailbox::Role;
use wire::Claims;
use wire::mail::Assurance;

use super::calls::{Token, ask, collect, quick, renewed, ring_with, token};
use super::*;

fn sample(commit: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/formats/mailbox").join(commit).join(name)
}

fn unpack(archive: PathBuf, dir: &Path) {
    run(Command::new("tar").args(["--no-same-owner", "-xzf"]).arg(archive).arg("-C").arg(dir));
}

/// The fragments that the holder of these `claims` is given, and the assurance that comes with them.
fn fetch_all(proxy: &Mailbox, claims: PathBuf) -> (Vec<MessageFragment>, Assurance) {
    let claims: Claims = serde_json::from_slice(&fs::read(claims).unwrap()).unwrap();
    let request = Request::fetch(0);
    let token = Token { validity: claims.term().validity(&request, 0), ..token() };
    let mut replies = ask(proxy, claims.leg(), token, request);
    let Some(Reply::Fetched { expired: false, highest, assurance, .. }) = replies.pop() else { panic!() };
    let fragment = |reply| if let Reply::MessageFragment(it) = reply { it } else { panic!("{reply:?}") };
    let fragments: Vec<_> = replies.into_iter().map(fragment).collect();
    assert_eq!(fragments.last().map(|it| it.number), Some(highest), "the ledger lists just those");
    (fragments, assurance)
}

/// The fragments among the keys that etcd held when the sample was made.
fn stored_fragments(commit: &str) -> Vec<MessageFragment> {
    let byte = |hex: &[u8]| u8::from_str_radix(str::from_utf8(hex).unwrap(), 16).unwrap();
    let keys = fs::read_to_string(sample(commit, "cell-keys.txt")).unwrap();
    let entries = keys.lines().filter_map(|line| line.split_once(' ')).filter(|(key, _)| key.len() == 36);
    let fragment = |(key, value): (&str, &str)| MessageFragment {
        number: u64::from_str_radix(&key[20..], 16).unwrap(),
        body: value.as_bytes().chunks(2).map(byte).collect(),
    };
    entries.map(fragment).collect()
}

fn cell_opens(commit: &str) {
    let mut rig = Rig::new(env!("CARGO_BIN_EXE_meshline"), quick);
    unpack(sample(commit, "cell.tar.gz"), rig.dir.path());
    let configs = [0, 1, 2].map(|place| {
        let file = rig.dir.path().join(format!("store-0-{place}/store.toml"));
        fs::write(&file, format!("longest_outage_s = 0\n{}", fs::read_to_string(&file).unwrap())).unwrap();
        quick(Config::read(&file).unwrap())
    });
    rig.cell = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), configs);
    rig.restart_all([Disk::Kept; 3]);
    let role = Role { mark: Some(rig.dir.path().join("mark")), ..Role::ALONE };
    _ = fs::rename(rig.dir.path().join("london-0/cell-0.mark"), rig.dir.path().join("mark"));
    let proxy = Mailbox::open_as(&mailbox::Config::etcd(rig.cell.endpoints(0)), role).unwrap();
    // A sample is a backup, and is rightly taken for one.
    let opened = fetch_all(&proxy, sample(commit, "cell-claims.json"));
    assert_eq!(opened, (stored_fragments(commit), Assurance::Unknown));
    let new = ring_with(&proxy, 1, renewed(&proxy));
    assert_eq!(collect(&proxy, 1, new), (true, Assurance::Replicated));
    assert!((0..3).all(|place| !rig.cell.config(place).data_dir.join("aside").exists()));
}

#[test]
fn a_cell_of_84367a9_opens() {
    cell_opens("84367a9");
}

#[test]
fn a_cell_of_857a11e_opens() {
    cell_opens("857a11e");
}

#[test]
fn a_cell_of_61ee3f41_opens() {
    cell_opens("61ee3f41");
}

#[test]
fn the_one_file_mailbox_of_each_released_program_opens() {
    for commit in ["84367a9", "857a11e", "61ee3f41"] {
        let dir = tempfile::tempdir().unwrap();
        unpack(sample(commit, "file.tar.gz"), dir.path());
        let path = dir.path().join("mail.redb");
        let bytes = fs::read(&path).unwrap();
        let proxy = Mailbox::open(&mailbox::Config::redb(path)).unwrap();
        let (fragments, assurance) = fetch_all(&proxy, sample(commit, "file-claims.json"));
        let messages = fragments.iter().filter(|it| it.number != wire::mail::RECORD);
        assert_eq!((messages.count(), assurance), (3, Assurance::OneCopy), "{commit}");
        assert!(fragments.iter().all(|it| bytes.windows(it.body.len()).any(|bytes| bytes == it.body)));
    }
}
