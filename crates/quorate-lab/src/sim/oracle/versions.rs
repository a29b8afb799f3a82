//! The versions that operations have returned. Each must name one value.

use std::collections::BTreeMap;

use quorate_protocol::record::{Id, Version};

use crate::history::Value;
use crate::sim::values::Lineage;

#[derive(Default)]
pub struct Versions(BTreeMap<Id, BTreeMap<Version, Lineage>>);

impl Versions {
    /// Notes a version. Returns false if it has been returned with another value.
    pub fn agree(&mut self, id: Id, version: Version, values: Lineage) -> bool {
        *self.0.entry(id).or_default().entry(version).or_insert_with(|| values.clone()) == values
    }

    /// The highest version of the key that anybody has been given, and its value.
    pub fn latest(&self, id: Id) -> Option<(Version, &[Value])> {
        self.0.get(&id)?.last_key_value().map(|(version, values)| (*version, &values[..]))
    }
}
