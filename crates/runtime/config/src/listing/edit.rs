//! The differences between two directories: made in a file's text, which keeps its comments, or put in words.

use std::collections::BTreeMap;

use toml::{Table, Value};
use toml_edit::{ArrayOfTables, DocumentMut, Item, TableLike};

use super::{Listing, format, sections};
use crate::preamble;

/// The arrays of tables, each with the key that tells its tables apart.
const ARRAYS: [(&str, &str); 4] = [("site", "id"), ("relay", "number"), ("link", "between"), ("cell", "id")];

impl Listing {
    /// The `file`, which says `old`, with as few edits as make it say this.
    pub fn edited_into(&self, file: &str, old: &Self) -> String {
        if self == old {
            return file.into();
        }
        let (start, body) = preamble::split(file);
        if let Some(body) = self.has_tables_of(old).then(|| self.with_edited_top(body, old)).flatten() {
            return format!("{start}{body}");
        }
        let is_right = |text: &String| Self::parse("directory", text.clone()).is_ok_and(|it| it == *self);
        format!(
            "{start}{}",
            self.with_edited_tables(body, old).filter(is_right).unwrap_or_else(|| self.text())
        )
    }

    /// Editing takes a second for the largest file. So a stub stands in for each site that stays as it is.
    fn with_edited_tables(&self, body: &str, old: &Self) -> Option<String> {
        let ((top, texts), mut files) = (sections::split(body), [old, self].map(format::File::from));
        let mut read = sections::read(&texts).into_iter().flatten();
        let (mut short, mut stubs) = (top.to_owned(), BTreeMap::new());
        for text in texts {
            let section = read.next().filter(|it| it.link.is_empty() && it.cell.is_empty());
            if let Some([site]) = section.as_ref().map(|it| &it.site[..])
                && let [before, after] = files.each_ref().map(|it| it.site.iter().find(|it| it.id == site.id))
                && before == after
            {
                files.iter_mut().for_each(|it| it.site.retain(|it| it.id != site.id));
                let stub = format!("[[site]]\nid = {}\n", site.id.0);
                short += &stub;
                stubs.insert(stub, text);
            } else {
                short += text;
            }
        }
        let ([before, after], mut document) =
            (files.map(|it| Table::try_from(it).ok()), short.parse::<DocumentMut>().ok()?);
        edit(document.as_table_mut(), &before?, &after?);
        let (mut edited, short) = (String::with_capacity(body.len()), document.to_string());
        let places = stubs.iter().map(|(stub, text)| Some((short.find(stub)?, (stub.len(), *text))));
        let mut copied = 0;
        for (at, (len, text)) in places.collect::<Option<BTreeMap<_, _>>>()? {
            edited.extend([&short[copied..at], text, if text.ends_with('\n') { "" } else { "\n" }]);
            copied = at + len;
        }
        Some(edited + &short[copied..])
    }

    fn with_edited_top(&self, body: &str, old: &Self) -> Option<String> {
        let (top, tables) = super::split(body);
        let [before, after] = [old, self].map(|it| Table::try_from(format::File::top(&it.directory)).ok());
        let mut document = top.parse::<DocumentMut>().ok()?;
        edit(document.as_table_mut(), &before?, &after?);
        let edited = document.to_string();
        (old.with_top(top, &edited)? == *self).then(|| edited + tables)
    }

    /// One line for each thing in which this differs from `old`.
    pub fn changes_from(&self, old: &Self) -> Vec<String> {
        let mut changes = Vec::new();
        describe("", &old.table(), &self.table(), &mut changes);
        changes
    }

    fn table(&self) -> Table {
        Table::try_from(format::File::from(self)).expect("a directory is plain data")
    }
}

/// Each key whose value differs, with both values.
fn differences<'a>(
    old: &'a Table,
    new: &'a Table,
) -> impl Iterator<Item = (&'a str, [Option<&'a Value>; 2])> {
    let keys = old.keys().chain(new.keys().filter(|&key| !old.contains_key(key)));
    keys.map(|key| (key.as_str(), [old.get(key), new.get(key)])).filter(|(_, [old, new])| old != new)
}

fn identifier(array: &str) -> Option<&'static str> {
    ARRAYS.iter().find(|(name, _)| *name == array).map(|&(_, id)| id)
}

/// The tables of two arrays that differ, paired by their `id`.
fn pairs<'a>(id: &str, arrays: [Option<&'a Value>; 2]) -> Vec<[Option<&'a Table>; 2]> {
    let [old, new] = arrays.map(|array| {
        Vec::from_iter(array.and_then(Value::as_array).into_iter().flatten().filter_map(Value::as_table))
    });
    let find = |tables: &[&'a Table], like: &Table| tables.iter().copied().find(|it| it[id] == like[id]);
    let added = new.iter().filter(|it| find(&old, it).is_none()).map(|&it| [None, Some(it)]);
    old.iter().map(|&it| [Some(it), find(&new, it)]).filter(|[old, new]| old != new).chain(added).collect()
}

fn edit(text: &mut dyn TableLike, old: &Table, new: &Table) {
    for (key, values) in differences(old, new) {
        match (identifier(key), values[1].and_then(|it| it.to_string().parse::<toml_edit::Value>().ok())) {
            (Some(id), _) => {
                let mut tables =
                    text.remove(key).and_then(|it| it.into_array_of_tables().ok()).unwrap_or_default();
                pairs(id, values).into_iter().for_each(|pair| edit_array(&mut tables, id, pair));
                text.insert(key, Item::ArrayOfTables(tables));
            }
            (None, None) => drop(text.remove(key)),
            (None, Some(mut value)) => {
                let item = text.entry(key).or_insert(Item::None);
                item.as_value().inspect(|old| value.decor_mut().clone_from(old.decor()));
                *item = Item::Value(value);
            }
        }
    }
}

fn edit_array(tables: &mut ArrayOfTables, id: &str, pair: [Option<&Table>; 2]) {
    // A link's ends may be written in either order.
    let words = |value: Option<Value>| {
        let mut words = match value {
            Some(Value::Array(ends)) => ends.iter().map(Value::to_string).collect(),
            other => Vec::from_iter(other.map(|it| it.to_string())),
        };
        words.sort();
        words
    };
    let wanted = words(pair[0].map(|it| it[id].clone()));
    let is_wanted = |table: &toml_edit::Table| {
        let value = table.get(id).and_then(Item::as_value).map(|it| it.clone().decorated("", "").to_string());
        words(value.and_then(|it| it.parse().ok())) == wanted
    };
    let place = tables.iter().position(is_wanted);
    match (pair, place) {
        ([Some(old), Some(new)], Some(place)) => edit(tables.get_mut(place).expect("it was found"), old, new),
        ([Some(_), None], Some(place)) => drop(tables.remove(place)),
        ([_, Some(new)], _) => tables.push(fresh(id, new)),
        _ => {}
    }
}

/// A new table, which begins with what identifies it.
fn fresh(id: &str, contents: &Table) -> toml_edit::Table {
    let mut table = toml_edit::Table::new();
    let first = [id, "name"].into_iter().filter_map(|key| Some((key.to_owned(), contents.get(key)?.clone())));
    let first = Table::from_iter(first);
    edit(&mut table, &Table::new(), &first);
    edit(&mut table, &first, contents);
    table
}

fn describe(owner: &str, old: &Table, new: &Table, changes: &mut Vec<String>) {
    for (key, values) in differences(old, new) {
        let Some(id) = identifier(key) else {
            let [old, new] = values.map(|it| it.map_or("none".into(), Value::to_string));
            changes.push(format!("{owner} {key}: {old} -> {new}").trim_start().into());
            continue;
        };
        for [old, new] in pairs(id, values) {
            let (table, none) = (new.or(old).expect("one of them has it"), Table::new());
            let name = match key {
                "site" => table["name"].as_str().unwrap_or_default().into(),
                "relay" => format!("{owner}/{}", table[id]),
                _ => format!("{key} {}", table[id]),
            };
            if let (Some(old), Some(new)) = (old, new) {
                describe(&name, old, new, changes);
                continue;
            }
            changes.push(format!("{name} is {}", if new.is_some() { "added" } else { "removed" }));
            let relays = |site: Option<&Table>| {
                site.unwrap_or(&none).clone().into_iter().filter(|(key, _)| key == "relay").collect()
            };
            describe(&name, &relays(old), &relays(new), changes);
        }
    }
}
