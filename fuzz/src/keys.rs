//! A fixed cluster of four servers, and one writer.

use std::sync::LazyLock;

use quorate_protocol::credential::{Admission, Credential, Grant, Role};
use quorate_protocol::crypto::{Cluster, Digest, SecretKey, Signed};
use quorate_protocol::map::{Map, Node};
use quorate_protocol::placement;
use quorate_protocol::record::{Id, Key, Namespace};

pub const NAMESPACE: Namespace = Namespace([7; 8]);
pub const KEY: Key = Key { namespace: NAMESPACE, id: Id([1; 16]) };

/// The servers', then the writer's, which also signs as operator and owner.
pub static KEYS: LazyLock<[SecretKey; 5]> =
    LazyLock::new(|| [0, 1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32])));
pub const WRITER: usize = 4;

pub static MAP: LazyLock<Map> = LazyLock::new(|| {
    let node = |index: usize| Node {
        name: format!("s{index}"),
        provider: format!("p{index}"),
        address: format!("s{index}:1"),
        key: KEYS[index].public(),
    };
    let cluster = Cluster { operator: KEYS[WRITER].public(), nonce: 0 };
    let body = placement::first_map(cluster, 1, &[0, 1, 2, 3].map(node)).unwrap();
    Map::sign(body, &KEYS[WRITER]).unwrap()
});

pub static CREDENTIAL: LazyLock<Credential> = LazyLock::new(|| {
    let (key, namespace) = (&KEYS[WRITER], NAMESPACE);
    let admission = Admission { namespace, owner: key.public(), secrets_check: Digest([0; 24]) };
    let grant = Grant { namespace, holder: key.public(), role: Role::Writer, expires: None };
    Credential {
        admission: Signed::new(&MAP.cluster, key, admission),
        grant: Signed::new(&MAP.cluster, key, grant),
    }
});
