//! A compiled script.

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use bytes::Bytes;
use mlua::chunk::ChunkMode;
use mlua::{Lua, LuaOptions, StdLib};

use crate::declared::{Reads, reads_of};
use crate::source::{FEW_JUMPS, prepare};

/// The most bytes of a script. The compiler can't be interrupted, so this bounds its time.
pub const MAX_SOURCE: usize = 256 << 10;

const FLAGS: [&str; 5] =
    ["no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"];

/// The SHA-1 of a script's source, in lower-case hexadecimal digits. It is a name, and proves nothing.
pub type Digest = [u8; 40];

/// A script that any thread can run.
#[derive(Debug)]
pub struct Script {
    source: Bytes,
    digest: Digest,
    is_read_only: bool,
    was_slow: bool,
    reads: Reads,
    /// Only this crate's compiler makes it. The interpreter trusts it.
    pub(crate) bytecode: Vec<u8>,
}

/// The name of the script with this source.
pub fn digest_of(source: &[u8]) -> Digest {
    let mut digits = [0; 40];
    let hash = digest(&SHA1_FOR_LEGACY_USE_ONLY, source);
    hex::encode_to_slice(hash, &mut digits).expect("SHA-1 has 20 bytes");
    digits
}

impl Script {
    /// Compiles `source`, or says why it can't.
    pub fn compile(source: &[u8]) -> Result<Self, String> {
        if source.len() > MAX_SOURCE {
            return Err(format!("a script may have {MAX_SOURCE} bytes"));
        }
        let (is_read_only, body) = split_shebang(source)?;
        let (prepared, jumps) = prepare(body)?;
        let bytecode = bytecode(&prepared).map_err(|error| {
            let cause = match error {
                mlua::Error::SyntaxError { message, .. } => message,
                other => other.to_string(),
            };
            format!("Error compiling script (new function): {cause}")
        })?;
        let (source, digest) = (Bytes::copy_from_slice(source), digest_of(source));
        let (was_slow, reads) = (jumps > FEW_JUMPS, reads_of(body));
        Ok(Self { source, digest, is_read_only, was_slow, reads, bytecode })
    }

    /// Whether to compile `source` could take far longer than to read it.
    pub fn is_slow_to_compile(source: &[u8]) -> bool {
        let body = split_shebang(source).ok().filter(|_| source.len() <= MAX_SOURCE);
        body.is_some_and(|(_, body)| prepare(body).is_ok_and(|(_, jumps)| jumps > FEW_JUMPS))
    }

    /// The same for its own source.
    pub fn was_slow_to_compile(&self) -> bool {
        self.was_slow
    }

    /// Its source.
    pub fn source(&self) -> &Bytes {
        &self.source
    }

    /// Its name.
    pub fn digest(&self) -> &Digest {
        &self.digest
    }

    /// Whether its first line has the flag `no-writes`.
    pub fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    /// What a run could read, as far as its source shows.
    pub fn reads(&self) -> Reads {
        self.reads
    }

    /// Roughly the memory that it takes.
    pub fn size(&self) -> usize {
        size_of::<Self>() + self.source.len() + self.bytecode.len()
    }
}

fn bytecode(source: &[u8]) -> mlua::Result<Vec<u8>> {
    let lua = Lua::new_with(StdLib::NONE, LuaOptions::new())?;
    // A collection could free the chunk's name while the parser uses it, which is CVE-2025-49844.
    lua.gc_stop();
    let chunk = lua.load(source).set_mode(ChunkMode::Text).set_name("@user_script");
    Ok(chunk.into_function()?.dump(false))
}

/// Whether a first line such as `#!lua flags=no-writes` forbids writes, and what follows it.
fn split_shebang(source: &[u8]) -> Result<(bool, &[u8]), String> {
    let Some(rest) = source.strip_prefix(b"#!") else { return Ok((false, source)) };
    let end = rest.iter().position(|&byte| byte == b'\n').ok_or("Invalid script shebang")?;
    let line = String::from_utf8_lossy(&rest[..end]);
    let mut words = line.split_ascii_whitespace();
    match words.next().unwrap_or_default() {
        engine if engine.eq_ignore_ascii_case("lua") => {}
        engine => return Err(format!("Could not find scripting engine '{engine}'")),
    }
    let mut is_read_only = false;
    for word in words {
        let unknown = || format!("Unknown lua shebang option: {word}");
        for flag in word.strip_prefix("flags=").ok_or_else(unknown)?.split_terminator(',') {
            if !FLAGS.contains(&flag) {
                return Err(format!("Unexpected flag in script shebang: {flag}"));
            }
            is_read_only |= flag == "no-writes";
        }
    }
    Ok((is_read_only, &rest[end..]))
}
