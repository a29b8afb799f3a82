//! Map files.

use std::path::Path;

use quorate_protocol::crypto::Signature;
use quorate_protocol::map::{Map, SignedMap};

use crate::{Cause, Error, read_public, write_public};

/// The kind of a map file.
pub const MAP: &str = "map";
/// The kind of a map file that also holds a [`Pending`] map.
const PENDING: &str = "pending-map";

/// A map that was signed with no network. It counts only once the servers have reserved its epoch for it,
/// so its file reads as the map before it to everyone but the command that asks them.
#[derive(Clone, Debug)]
pub struct Pending {
    /// The map.
    pub map: Map,
    /// The operator's signature of it as a draft, for which servers reserve an epoch.
    pub as_draft: Signature,
}

/// Creates or atomically replaces a map file.
pub fn write_map(path: &Path, map: &Map) -> Result<(), Error> {
    write_public(path, MAP, map.signed())
}

/// [`write_map`], with the map that is to follow.
pub fn write_map_and_pending(path: &Path, map: &Map, pending: &Pending) -> Result<(), Error> {
    write_public(path, PENDING, &(map.signed(), pending.map.signed(), pending.as_draft))
}

/// Reads a map file, and checks that the operator whom it names signed it.
pub fn read_map(path: &Path) -> Result<Map, Error> {
    read_map_and_pending(path).map(|(map, _)| map)
}

/// [`read_map`], with the map that is to follow if the file has one.
pub fn read_map_and_pending(path: &Path) -> Result<(Map, Option<Pending>), Error> {
    let invalid = |error| Cause::Map(error).at(path);
    match read_public(path, MAP) {
        Err(Error { cause: Cause::WrongKind { found, .. }, .. }) if found == PENDING => {
            let (map, next, as_draft): (SignedMap, SignedMap, _) = read_public(path, PENDING)?;
            let map = Map::verify(map).map_err(invalid)?;
            let pending = Pending { map: map.advance(next).map_err(invalid)?, as_draft };
            Ok((map, Some(pending)))
        }
        read => Ok((Map::verify(read?).map_err(invalid)?, None)),
    }
}
