//! The names that are drawn for calls. Each is derived from its call's secret, so that a service that keeps nothing
//! can tell whether a secret belongs to a token.

use wire::{CallId, Secret};

/// 96 bits, in hexadecimal so that a name never looks like an option.
const DIGITS: usize = 24;

/// The name of the call that has this `secret`. It reveals nothing of it.
pub fn of_secret(secret: &Secret) -> String {
    let bits = u128::from_be_bytes(secret.derive(b"meshline call name").0.as_chunks().0[0]);
    with_checksum(&format!("{bits:032x}")[..DIGITS])
}

/// Whether `name` was derived from another secret. Nothing is known of a name that an app chose.
pub fn is_of_another(name: &str, secret: &Secret) -> bool {
    // Placement may have added to it.
    name.get(..DIGITS).is_some_and(|digits| name.starts_with(&with_checksum(digits)))
        && !name.starts_with(&of_secret(secret))
}

/// The checksum tells these names from those that apps choose.
fn with_checksum(digits: &str) -> String {
    format!("{digits}{:08x}", CallId::named(digits).0 >> 32)
}
