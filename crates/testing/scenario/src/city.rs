//! A city in an atlas.

use serde::{Deserialize, Serialize};

/// A place where a site can stand.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct City {
    /// In lower case, with hyphens.
    pub name: String,
    /// Likewise.
    pub continent: String,
    /// Degrees north.
    pub lat: f64,
    /// Degrees east.
    pub lon: f64,
    /// Its part of the callers, relative to the other cities'.
    pub weight: f64,
}
