//! How a key's name is written as a line of `list`, and read as an argument.
//!
//! Most names stand for themselves. One that a terminal or a shell would alter is written as
//! [`PREFIX`] and its percent-encoding.

use std::borrow::Cow;
use std::ffi::OsStr;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode, percent_encode};

const PREFIX: &str = "quorate-escaped:";
const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'/').remove(b':').remove(b'_');

/// One line of text that [`parse`] turns back into `name`.
pub(crate) fn show(name: &[u8]) -> Cow<'_, str> {
    let is_plain = |text: &&str| {
        !text.is_empty()
            && text.trim() == *text
            && !text.starts_with('-')
            && !text.starts_with(PREFIX)
            && !text.contains(char::is_control)
    };
    match str::from_utf8(name).ok().filter(is_plain) {
        Some(text) => text.into(),
        None => format!("{PREFIX}{}", percent_encode(name, ESCAPED)).into(),
    }
}

/// It decodes only what [`show`] writes, so a plain name has no second spelling.
pub(crate) fn parse(argument: &OsStr) -> Cow<'_, [u8]> {
    let argument = argument.as_encoded_bytes();
    let decoded = argument.strip_prefix(PREFIX.as_bytes()).map(|rest| percent_decode(rest).into());
    decoded.filter(|name: &Cow<[u8]>| show(name).as_bytes() == argument).unwrap_or(argument.into())
}

#[test]
fn every_short_name_comes_back_and_a_plain_one_has_no_alias() {
    let pairs = (0..=u16::MAX).map(|pair| pair.to_le_bytes().to_vec());
    for name in pairs.chain([vec![], PREFIX.into(), format!("{PREFIX}%09").into()]) {
        assert_eq!(parse(OsStr::new(&*show(&name))), name);
    }
    let alias = format!("{PREFIX}admin");
    assert_eq!(parse(OsStr::new(&alias)), alias.as_bytes());
}
