//! Whose connection gives way when something that callers share has run out.
//!
//! Connections are charged to a member of a party, such as a credential of a namespace. The victim
//! is the heaviest connection of the heaviest member of the heaviest party. Opening more sessions or
//! issuing more credentials therefore wins a party nothing from the others.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::net::IpAddr;

use foldhash::HashMap;
use quorate_protocol::credential::Caller;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::Namespace;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Party {
    /// The callers from one IPv4 /24 or IPv6 /48 that have not been admitted.
    Strangers([u8; 16]),
    Namespace(Namespace),
    Server(NodeId),
    Operator,
}

/// Whom a connection is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Account {
    pub(super) party: Party,
    member: Member,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Member {
    /// An IPv4 address or an IPv6 /64.
    Host([u8; 16]),
    Credential(PublicKey),
    Sole,
}

impl Account {
    pub(super) fn stranger(address: IpAddr) -> Self {
        let (octets, network, host) = match address.to_canonical() {
            IpAddr::V4(address) => (address.to_ipv6_mapped().octets(), 15, 16),
            IpAddr::V6(address) => (address.octets(), 6, 8),
        };
        let prefix = |bytes| std::array::from_fn(|at| if at < bytes { octets[at] } else { 0 });
        Self { party: Party::Strangers(prefix(network)), member: Member::Host(prefix(host)) }
    }

    pub(super) fn of(caller: Caller) -> Self {
        let (party, member) = match caller {
            Caller::Operator => (Party::Operator, Member::Sole),
            Caller::Peer(node) => (Party::Server(node), Member::Sole),
            Caller::Client(holder) => {
                (Party::Namespace(holder.namespace), Member::Credential(holder.key))
            }
        };
        Self { party, member }
    }

    pub(super) fn is_stranger(&self) -> bool {
        matches!(self.party, Party::Strangers(_))
    }
}

/// Which of two equal holders gives way.
#[derive(Clone, Copy)]
pub(super) enum Tie {
    /// Suits handshakes, since a new one must be given time to finish.
    Oldest,
    /// Suits sessions, since a dropped one dials again and would displace the next.
    Newest,
}

pub(super) struct Shares {
    /// Flips a connection's number so that the one to give way in a tie compares highest.
    flip: u64,
    total: usize,
    connections: Ranking<Account, u64>,
    members: Ranking<Party, Account>,
    parties: Ranking<(), Party>,
}

impl Shares {
    pub(super) fn new(tie: Tie) -> Self {
        let flip = match tie {
            Tie::Oldest => u64::MAX,
            Tie::Newest => 0,
        };
        let (connections, members, parties) = (Ranking::new(), Ranking::new(), Ranking::new());
        Self { flip, total: 0, connections, members, parties }
    }

    pub(super) fn total(&self) -> usize {
        self.total
    }

    pub(super) fn weight_of(&self, account: Account) -> usize {
        self.members.ranks.get(&account).map_or(0, |&(weight, _)| weight)
    }

    pub(super) fn insert(&mut self, account: Account, connection: u64, weight: usize) {
        self.change(account, connection, weight.cast_signed());
    }

    /// Does nothing if `connection` is not charged here.
    pub(super) fn remove(&mut self, account: Account, connection: u64) {
        if let Some(&(weight, _)) = self.connections.ranks.get(&connection) {
            self.change(account, connection, -weight.cast_signed());
        }
    }

    /// The connection that should give way.
    pub(super) fn victim(&self) -> Option<u64> {
        self.parties.victim(()).map(|flipped| flipped ^ self.flip)
    }

    fn change(&mut self, account: Account, connection: u64, by: isize) {
        self.total = self.total.strict_add_signed(by);
        self.connections.change(account, connection, by, Some(connection ^ self.flip));
        self.members.change(account.party, account, by, self.connections.victim(account));
        self.parties.change((), account.party, by, self.members.victim(account.party));
    }
}

/// One level of the hierarchy: holders of type `K`, ranked within their parents of type `P`.
struct Ranking<P, K> {
    /// Each holder's weight, and the connection that it would give up.
    ranks: HashMap<K, (usize, u64)>,
    sorted: BTreeSet<(P, usize, u64)>,
}

impl<P: Copy + Ord, K: Eq + Hash> Ranking<P, K> {
    fn new() -> Self {
        Self { ranks: HashMap::default(), sorted: BTreeSet::new() }
    }

    fn change(&mut self, parent: P, holder: K, by: isize, victim: Option<u64>) {
        let before = self.ranks.remove(&holder).map_or(0, |(weight, victim)| {
            self.sorted.remove(&(parent, weight, victim));
            weight
        });
        let weight = before.strict_add_signed(by);
        if let Some(victim) = victim.filter(|_| weight > 0) {
            self.ranks.insert(holder, (weight, victim));
            self.sorted.insert((parent, weight, victim));
        }
    }

    fn victim(&self, parent: P) -> Option<u64> {
        let mut holders = self.sorted.range((parent, 0, 0)..=(parent, usize::MAX, u64::MAX));
        holders.next_back().map(|&(_, _, victim)| victim)
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::credential::Holder;

    use super::*;

    fn client(namespace: u8, key: u8) -> Account {
        let holder = Holder { namespace: Namespace([namespace; 8]), key: PublicKey([key; 32]) };
        Account::of(Caller::Client(holder))
    }

    /// The order in which connections give way. They are numbered by their places in `held`.
    fn victims(tie: Tie, held: &[(Account, usize)]) -> Vec<u64> {
        let mut shares = Shares::new(tie);
        (0..).zip(held).for_each(|(id, &(account, weight))| shares.insert(account, id, weight));
        let next = || shares.victim().inspect(|&id| shares.remove(held[id as usize].0, id));
        let order = std::iter::from_fn(next).collect();
        assert_eq!(shares.total(), 0);
        assert!(shares.members.ranks.is_empty() && shares.parties.sorted.is_empty());
        order
    }

    #[test]
    fn the_heaviest_namespace_gives_way_and_within_it_the_heaviest_credential() {
        let held = [(client(1, 1), 5), (client(2, 1), 2), (client(2, 1), 2), (client(2, 2), 3)];
        assert_eq!(victims(Tie::Newest, &held), [2, 3, 0, 1]);
    }

    #[test]
    fn strangers_give_way_by_network_then_by_host_then_by_age() {
        let from = |address: &str| (Account::stranger(address.parse().unwrap()), 1);
        let held = ["127.0.9.1", "127.0.0.2", "127.0.0.1", "::ffff:127.0.0.1"].map(from);
        assert_eq!(victims(Tie::Oldest, &held), [2, 1, 0, 3]);
        let held = ["fd00:0:1::1", "fd00:0:0:2::1", "fd00::1", "fd00::2"].map(from);
        assert_eq!(victims(Tie::Oldest, &held), [2, 1, 0, 3]);
    }

    /// Each caller of the flood has a network to itself, as the honest one does.
    #[test]
    #[should_panic(expected = "the honest caller gives way")]
    fn known_issue_a_flood_from_thousands_of_networks_displaces_an_honest_handshake() {
        let from = |[high, low]: [u8; 2]| (Account::stranger([127, high, low, 1].into()), 1);
        let held = Vec::from_iter((0..=4096).map(u16::to_be_bytes).map(from));
        assert_ne!(victims(Tie::Oldest, &held)[0], 0, "the honest caller gives way");
    }
}
