//! Changes that are refused, since the fleet could not carry on with them.

use directory::Votes;
use wire::Directory;

use super::Edition;
use crate::Problem;

/// Checks the `next` directory against the `old` one, and the `votes` of the relays.
pub(super) fn check(old: &Edition, next: &Edition, votes: &Votes) -> Result<(), Problem> {
    keeps_cells(&old.listing.directory, &next.listing.directory)?;
    keeps_trunks(&old.listing.directory, &next.listing.directory, votes)?;
    is_readable(&next.listing.directory, votes)?;
    can_float(&old.listing.directory, &next.listing.directory, votes)?;
    keeps_quorum(old, next, votes)?;
    keeps_names(&old.listing.directory, &next.listing.directory)
}

/// Refuses floating addresses while a relay runs that can't read them. It would refuse this directory and all later ones.
fn is_readable(next: &Directory, votes: &Votes) -> Result<(), Problem> {
    let older = votes.iter().find(|vote| !vote.knows_floating && next.member(vote.relay).is_some());
    older.filter(|_| next.has_floating()).map_or(Ok(()), |vote| {
        Err(Problem::new(
            format!(
                "nothing was published: {} runs a version without floating addresses",
                next.relay_name(vote.relay)
            ),
            "upgrade every relay and minter first",
        ))
    })
}

/// Refuses to give floating addresses to a running relay that could not hold them. Backends would send clients there.
fn can_float(old: &Directory, next: &Directory, votes: &Votes) -> Result<(), Problem> {
    let has_any = |directory: &Directory, id| directory.member(id).is_some_and(|it| !it.floating.is_empty());
    let unable =
        votes.iter().find(|it| it.lacks_rights && has_any(next, it.relay) && !has_any(old, it.relay));
    unable.map_or(Ok(()), |vote| {
        let what = format!(
            "nothing was published: {} lacks the rights to move an address",
            next.relay_name(vote.relay)
        );
        Err(Problem::new(what, daemon::RIGHTS))
    })
}

/// Refuses to give a relay's name to a host with another key and another address. The admin token goes by the name.
fn keeps_names(old: &Directory, next: &Directory) -> Result<(), Problem> {
    let is_another = |&id: &wire::RelayId| {
        old.member(id).zip(next.member(id)).is_some_and(|(was, is)| {
            was.generation == is.generation
                && was.address != is.address
                && was.exchange_key != is.exchange_key
        })
    };
    old.relays().find(is_another).map_or(Ok(()), |id| {
        Err(Problem::new(
            format!("nothing was published: another host would get the name and the admin token of {}", old.relay_name(id)),
            "publish its removal before you add that host; if it is the same host, change its key and its address in turn",
        ))
    })
}

/// Refuses new addresses for so many running voters that the rest are no quorum. They vote at their old admin URLs, which
/// shows nothing of whether the new addresses work.
fn keeps_quorum(old: &Edition, next: &Edition, votes: &Votes) -> Result<(), Problem> {
    let (voters, before, after) = (old.voters().present, &old.listing, &next.listing);
    let moves = |id| {
        let members = before.directory.member(id).zip(after.directory.member(id));
        members.is_some_and(|(was, is)| was.address != is.address)
            && before.admin.get(&id) == after.admin.get(&id)
    };
    match votes.count(&voters, |vote| vote.has_caught_up && moves(vote.relay)) {
        moved if moved > 1 && moved * 2 >= voters.len() => Err(Problem::new(
            format!(
                "nothing was published: {moved} of {} voters would get addresses that may not work yet",
                voters.len()
            ),
            "move one at a time, or overrule this with --serial",
        )),
        _ => Ok(()),
    }
}

/// Refuses to drop a cell that backends are still giving calls to, or its renewed number, or to put what may be another store in its place.
fn keeps_cells(old: &wire::Directory, next: &wire::Directory) -> Result<(), Problem> {
    let is_replaced = |(id, cell): &(&wire::CellId, &wire::Cell)| {
        next.cells.get(id).is_some_and(|new| !new.proxies.iter().any(|proxy| cell.proxies.contains(proxy)))
    };
    if let Some((cell, _)) = old.cells.iter().find(is_replaced) {
        let what = format!("cell {} would keep none of its proxies, so it may not be the same store", cell.0);
        return Err(Problem::new(
            what,
            "replace its proxies one at a time, or give a new store another number",
        ));
    }
    let mut still_listed = old.renewals.iter().filter(|(cell, _)| next.cells.contains_key(cell));
    if let Some((_, lost)) = still_listed.find(|(cell, it)| next.cell_named(it.number).0 != **cell) {
        return Err(Problem::new(
            format!(
                "the file lacks the renewed number {}, whose messages would be out of reach",
                lost.number.0
            ),
            "copy that cell's `id`, `former` and `epoch` from the fleet's directory",
        ));
    }
    super::cells::check_in_use(old, next)
}

/// Refuses new lanes for several running relays. Each has no trunks until it restarts, and can't get ready without the others.
/// One that runs them already loses nothing.
fn keeps_trunks(old: &Directory, next: &Directory, votes: &Votes) -> Result<(), Problem> {
    let changed = crate::fleet::changed_lanes(old, next).collect();
    match votes.count(&changed, |vote| vote.lanes != next.lanes(vote.relay)) {
        0 | 1 => Ok(()),
        count => Err(Problem::new(
            format!(
                "nothing was published: {count} running relays would get other lanes, and lose all their trunks"
            ),
            "set the lanes back, by `meshline fleet` as they were changed, and change one relay at a time as docs/design/lanes.md says",
        )),
    }
}
