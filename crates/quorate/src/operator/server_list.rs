//! `servers.toml`.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::num::{NonZeroU8, NonZeroU16};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::map::{Map, MapBody, Node};
use quorate_protocol::placement;
use serde::de::{Deserializer, Error};
use serde::{Deserialize, Serialize};

/// The servers that a cluster should have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerList {
    /// f.
    pub faults: u8,
    /// A multiple of 3f+1 servers.
    pub servers: Vec<Node>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    faults: NonZeroU8,
    server: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    #[serde(deserialize_with = "name")]
    name: String,
    #[serde(deserialize_with = "provider")]
    provider: String,
    #[serde(deserialize_with = "address")]
    address: String,
    #[serde(deserialize_with = "key", serialize_with = "hexadecimal")]
    key: PublicKey,
}

impl ServerList {
    /// The servers that `map` has once its change, if any, has ended, by group.
    pub fn of(map: &MapBody) -> Self {
        let members = placement::target(map).groups.values().flatten();
        Self { faults: map.faults, servers: members.map(|id| map.nodes[id].clone()).collect() }
    }

    /// Whether it has the servers of [`ServerList::of`], in any order.
    pub(super) fn is_that_of(&self, map: &MapBody) -> bool {
        let sorted = |mut list: Self| {
            list.servers.sort_by_key(|node| node.key);
            list
        };
        sorted(self.clone()) == sorted(Self::of(map))
    }

    /// Reads a list.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let File { faults, server: entries } = match quorate_files::load_toml(path) {
            Err(error) if error.is_not_found() => bail!(
                "{} does not exist; for an existing cluster, write it with `quorate cluster show`, \
                 and make your changes in that",
                path.display()
            ),
            loaded => loaded?,
        };
        // Two spellings would pass for two providers, and hide what one outage costs.
        let mut spellings = BTreeMap::new();
        for Entry { provider, .. } in &entries {
            let first = *spellings.entry(provider.to_lowercase()).or_insert(provider);
            let path = path.display();
            ensure!(first == provider, "{path}: spell {first:?} and {provider:?} the same way");
        }
        let node = |Entry { name, provider, address, key }| Node { name, provider, address, key };
        Ok(Self { faults: faults.get(), servers: entries.into_iter().map(node).collect() })
    }

    /// Writes the list atomically.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        Ok(quorate_files::replace(path, self.to_toml(|_| String::new())?.as_bytes())?)
    }

    /// The list as a file, with `comment` after each server's heading.
    pub(super) fn to_toml(&self, comment: impl Fn(&Node) -> String) -> anyhow::Result<String> {
        let mut text = format!("faults = {}\n", self.faults);
        for server in &self.servers {
            let Node { name, provider, address, key } = server.clone();
            let entry = toml::to_string(&Entry { name, provider, address, key })?;
            text += &format!("\n[[server]]{}\n{entry}", comment(server));
        }
        Ok(text)
    }

    /// The map that follows `map` on the way to this list, or `None` if it is on its way already.
    pub fn revise(&self, map: &Map) -> anyhow::Result<Option<MapBody>> {
        let (listed, fixed) = (self.faults, map.faults);
        ensure!(
            listed == fixed,
            "the list says faults = {listed}, but a cluster keeps its {fixed}"
        );
        placement::revise(map, &self.servers).context("the server list can't be applied")
    }
}

/// What a field must satisfy, and how to say so.
struct Rule(fn(&str) -> bool, &'static str);

const NAME: Rule = Rule(
    |text| is_word(text) && text.len() <= 64,
    "a name is 1 to 64 letters, digits, dots, hyphens and underscores",
);
const PROVIDER: Rule = Rule(
    |text| (1..=64).contains(&text.len()) && !text.contains(char::is_control),
    "a provider is 1 to 64 bytes of printable text",
);
const ADDRESS: Rule = Rule(
    is_address,
    "an address is HOST:PORT, where HOST is a name or the IP address of one machine, with IPv6 in \
     brackets",
);
const KEY_RULE: &str = "a key is the 64 hexadecimal digits that `quorate keygen` printed";

impl Rule {
    fn check(&self, text: &str) -> Result<(), &'static str> {
        if self.0(text) { Ok(()) } else { Err(self.1) }
    }

    fn read<'de, D: Deserializer<'de>>(&self, input: D) -> Result<String, D::Error> {
        let text = String::deserialize(input)?.trim().to_owned();
        self.check(&text).map(|()| text).map_err(D::Error::custom)
    }
}

/// Holds a server that came from elsewhere to the rules of the list.
pub(super) fn check_server(node: &Node) -> Result<(), &'static str> {
    NAME.check(&node.name).and(PROVIDER.check(&node.provider)).and(ADDRESS.check(&node.address))?;
    if node.key.is_strong() { Ok(()) } else { Err(KEY_RULE) }
}

fn is_word(text: &str) -> bool {
    text.starts_with(|c: char| c.is_ascii_alphanumeric())
        && text.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
}

fn is_address(text: &str) -> bool {
    let is_port = |port: &str| port.parse::<NonZeroU16>().is_ok();
    text.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && is_port(port))
}

fn is_host(host: &str) -> bool {
    let is_one_machine =
        |ip: IpAddr| !ip.is_unspecified() && !ip.is_multicast() && ip != Ipv4Addr::BROADCAST;
    // No top-level domain is a number, and resolvers read forms such as 0x7f.1 as addresses.
    let last_label = host.trim_end_matches('.').rsplit('.').next().unwrap_or_default();
    let is_numeric = last_label.bytes().all(|c| c.is_ascii_digit()) || last_label.starts_with("0x");
    match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        Some(ip) => ip.parse().is_ok_and(|ip| is_one_machine(IpAddr::V6(ip).to_canonical())),
        None if is_numeric => host.parse().is_ok_and(|ip| is_one_machine(IpAddr::V4(ip))),
        None => is_word(host) && host.len() <= 253,
    }
}

fn name<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    NAME.read(input)
}

fn provider<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    PROVIDER.read(input)
}

fn address<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    ADDRESS.read(input)
}

fn key<'de, D: Deserializer<'de>>(input: D) -> Result<PublicKey, D::Error> {
    let key = String::deserialize(input)?.trim().parse().ok().filter(PublicKey::is_strong);
    key.ok_or_else(|| D::Error::custom(KEY_RULE))
}

fn hexadecimal<S: serde::Serializer>(key: &PublicKey, output: S) -> Result<S::Ok, S::Error> {
    output.collect_str(key)
}
