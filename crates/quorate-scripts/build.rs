//! Builds Lua 5.1 from its unchanged sources, with `whole_hash.h`.

use std::env;

#[expect(unsafe_code, reason = "lua-src takes flags only from the environment")]
fn main() {
    println!("cargo::rerun-if-changed=whole_hash.h");
    let flags = env::var("CFLAGS").unwrap_or_default() + " -I. -DLUA_USER_H=<whole_hash.h>";
    // SAFETY: there is no other thread yet.
    unsafe { env::set_var("CFLAGS", flags) };
    // Debugging would turn on Lua's checks of its C API, which its own `pcall` fails if there are over 20 results.
    let lua = lua_src::Build::new().debug(false).opt_level("3").build(lua_src::Lua51);
    println!("cargo::rustc-link-search=native={}", lua.lib_dir().display());
    // The linker comes to it before mlua, which calls it.
    lua.libs().iter().for_each(|it| println!("cargo::rustc-link-lib=static:+whole-archive={it}"));
}
