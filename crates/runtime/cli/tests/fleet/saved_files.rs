//! The operator's files as people keep them: with any line ending, or behind a link.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::confirming::start;
use crate::deployment::{Deployment, ipv4};
use crate::joining::Registrar;

#[test]
fn the_list_keeps_its_lines_however_they_end_and_a_mistake_has_its_lines_number() {
    for ending in ["\n", "\r\n", "\r"] {
        let fleet = Deployment::plan(&["london # rack 1", "paris"], ipv4, "");
        let path = fleet.folder.path().join("hosts");
        let saved = format!("{}{} rome\n", fs::read_to_string(&path).unwrap(), ipv4()).replace('\n', ending);
        fs::write(&path, &saved).unwrap();
        fleet.run("fleet hosts");
        let left = fs::read_to_string(&path).unwrap();
        assert_eq!(left.split_once('\n').unwrap().1, saved.split_once(ending).unwrap().1);
        assert_eq!(fleet.names().len(), 3);

        fs::write(&path, left + "192.0.2.9").unwrap();
        let said = String::from_utf8(fleet.attempt("fleet hosts").stderr).unwrap();
        assert!(said.contains("hosts:5"), "{said}");
    }
}

#[test]
fn commands_write_through_links_and_keep_permissions() {
    let fleet = start(&["london", "paris", "rome"]);
    let files = [("hosts", "kept-hosts"), ("fleet/directory.toml", "kept-directory")]
        .map(|(link, real)| [link, real].map(|it| fleet.folder.path().join(it)));
    for [link, real] in &files {
        fs::rename(link, real).and_then(|()| symlink(real, link)).unwrap();
        fs::set_permissions(real, fs::Permissions::from_mode(0o660)).unwrap();
    }
    let (registrar, address) = (Registrar::with(&fleet, ""), ipv4());
    fleet.run(&format!("{} --out new {address} paris", registrar.1));
    fleet.run("deny --user eve");
    for [link, real] in &files {
        assert!(link.is_symlink(), "{link:?} was replaced");
        assert!(fs::read_to_string(real).unwrap().contains(&address.to_string()));
        assert_eq!(real.metadata().unwrap().permissions().mode() & 0o777, 0o660);
    }
}

#[test]
fn the_first_join_makes_the_list_that_a_link_names() {
    let fleet = Deployment::empty();
    symlink("kept", fleet.folder.path().join("hosts")).unwrap();
    let registrar = Registrar::with(&fleet, "");
    fleet.run(&format!("{} --out new {} paris", registrar.1, ipv4()));
    assert!(fs::read_to_string(fleet.folder.path().join("kept")).unwrap().contains("paris"));
}

#[test]
fn compacting_says_what_is_wrong_with_a_directory_or_its_patch() {
    let fleet = Deployment::plan(&["london"], ipv4, "");
    let (path, compact) =
        (fleet.file("london/0", "directory.toml"), "relay --config fleet/london-0/relay.toml --compact");
    let assert_names = |file: &str| {
        let said = fleet.attempt(compact);
        assert!(!said.status.success() && String::from_utf8_lossy(&said.stderr).contains(file), "{said:?}");
    };
    fleet.run(compact);
    let patch = path.with_added_extension("patch");
    std::fs::write(&patch, "damaged").unwrap();
    assert_names("directory.toml.patch");
    std::fs::remove_file(patch).unwrap();
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("london", "londom")).unwrap();
    assert_names("directory.toml");
    std::fs::remove_file(path).unwrap();
    assert_names("directory.toml");
}
