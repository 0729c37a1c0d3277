//! Relays read TOML 1.1. Backends use whichever library they have, so only TOML 1.0 is published.

use toml_edit::visit::{self, Visit};
use toml_edit::{Decor, DocumentMut, Formatted, InlineTable, RawString};

use super::Listing;
use crate::Problem;

/// Notes the first thing that TOML 1.0 lacks.
struct Novelty(Option<&'static str>);

impl Visit<'_> for Novelty {
    fn visit_inline_table(&mut self, table: &InlineTable) {
        let has_break = |raw: &RawString| raw.as_str().is_some_and(|it| it.contains('\n'));
        let is_broken = |decor: &Decor| decor.prefix().into_iter().chain(decor.suffix()).any(has_break);
        let mut entries = table.iter().filter_map(|(name, value)| Some((table.key(name)?, value)));
        if table.trailing_comma()
            || has_break(table.trailing())
            || entries.any(|(key, value)| is_broken(key.leaf_decor()) || is_broken(value.decor()))
        {
            self.0.get_or_insert("an inline table with a line break or a final comma");
        }
        visit::visit_inline_table(self, table);
    }

    fn visit_string(&mut self, string: &Formatted<String>) {
        let text = string.display_repr().replace("\\\\", "");
        if text.starts_with('"') && (text.contains("\\e") || text.contains("\\x")) {
            self.0.get_or_insert("a string with \\e or \\x");
        }
    }
}

impl Listing {
    /// Refuses a `file` that a reader of TOML 1.0 would.
    pub fn check_portable(file: &str) -> Result<(), Problem> {
        let mut novelty = Novelty(file.contains('\u{feff}').then_some("a byte order mark"));
        file.parse::<DocumentMut>().iter().for_each(|it| novelty.visit_document(it));
        novelty.0.map_or(Ok(()), |what| {
            let what = format!("the directory has {what}, which some backends can't read");
            Err(Problem::new(what, "write it as TOML 1.0"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_toml_1_0_lacks_is_refused() {
        for file in ["a = [{ b = [1,\n2] },\n{ b = 'x\\e' }]", r#"a = "\\x""#] {
            assert!(Listing::check_portable(file).is_ok(), "{file}");
        }
        for file in
            ["a = [{ b = 1,\nc = 2 }]", "a = { b = 1\n}", "a = { b = 1, }", r#"a = "\x41""#, "\u{feff}a = 1"]
        {
            assert!(Listing::check_portable(file).is_err(), "{file}");
        }
    }
}
