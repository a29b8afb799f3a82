//! The operator's orders about a namespace, and what a namespace takes on a server.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::credential::Admission;
use crate::crypto::{Signed, Statement};
use crate::record::Namespace;

/// A server reports on this many namespaces at most, the largest first.
pub const MAX_USAGES: usize = 1 << 14;

/// What the operator allows a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Terms {
    /// No quota. A namespace starts with these terms.
    Unlimited,
    /// Its records may take this many bytes on each server.
    Quota(u64),
    /// Servers destroy all that they hold of it, and never serve it again.
    Evicted,
}

/// The operator's statement of a namespace's terms.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// The namespace.
    pub namespace: Namespace,
    /// Higher than that of any earlier order for the namespace.
    pub serial: u64,
    /// The terms.
    pub terms: Terms,
}

impl Statement for Order {
    const DOMAIN: &'static str = "quorate/1/namespace-order";
}

impl Order {
    /// A higher one replaces a lower. Only an eviction outranks an eviction, since servers that had
    /// dropped the records would otherwise answer that the keys are absent.
    pub fn rank(&self) -> (bool, u64, Terms) {
        (self.terms == Terms::Evicted, self.serial, self.terms)
    }
}

/// A server's report on one namespace.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamespaceUsage {
    /// The namespace.
    pub namespace: Namespace,
    /// The bytes that its current records take, which is what a quota limits.
    pub bytes: u64,
    /// How many of its keys have a record. Deleted keys have one too.
    pub keys: u64,
    /// How many of its writers' credentials the server keeps.
    pub writers: u64,
    /// How many of its revocations the server keeps.
    pub revocations: u64,
    /// The latest order for it.
    pub order: Option<Signed<Order>>,
    /// If it is a [register](Namespace::register), the admission of the namespace that it serves.
    pub serves: Option<Signed<Admission>>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{Signature, encode};
    use crate::fact::Fact;

    /// Replicas keep orders on their disks.
    #[test]
    fn the_stored_form_of_an_order_is_pinned() {
        for (terms, end) in [
            (Terms::Unlimited, "00"),
            (Terms::Quota(3), "010300000000000000"),
            (Terms::Evicted, "02"),
        ] {
            let body = Order { namespace: Namespace([1; 8]), serial: 2, terms };
            let fact = Fact::Order(Signed { body, signature: Signature([0; 64]) });
            assert_eq!(hex::encode(encode(&fact.topic())), "060101010101010101");
            let signature = "00".repeat(64);
            let expected = format!("0601010101010101010200000000000000{end}{signature}");
            assert_eq!(hex::encode(encode(&fact)), expected);
        }
    }
}
