//! Times, and lengths of time, on the command line.

use std::time::{Duration, SystemTime};

use quorate_protocol::time::Micros;

/// Such as `90s` or `1h30m`.
pub(crate) fn duration(text: &str) -> Result<Duration, String> {
    // The parser takes `M` for months, though it refuses every other capital.
    if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M") {
        return Err("`M` reads in two ways; write `min` or `months`".into());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

/// How long a key or a credential is to last.
pub(crate) fn lifetime(text: &str) -> Result<Duration, String> {
    let lifetime = Some(duration(text)?).filter(|lifetime| !lifetime.is_zero());
    lifetime.ok_or_else(|| "0 does not mean never, and would end it at once".into())
}

/// A length of time that is not zero.
pub(crate) fn interval(text: &str) -> Result<Duration, String> {
    Some(duration(text)?).filter(|it| !it.is_zero()).ok_or_else(|| "it must be more than 0".into())
}

/// A time in the form of RFC 3339. It must name its zone, since a guess could be hours off.
pub(crate) fn instant(text: &str) -> Result<Micros, String> {
    let parse = || {
        let (local, east) = match text.strip_suffix(['Z', 'z']) {
            Some(local) => (local, 0),
            None => {
                let (local, zone) =
                    text.split_at_checked(text.len().checked_sub("+00:00".len())?)?;
                let (hours, minutes) = zone.strip_prefix(['+', '-'])?.split_once(':')?;
                let minutes = i64::from(hours.parse::<u8>().ok()?) * 60
                    + i64::from(minutes.parse::<u8>().ok()?);
                (local, if zone.starts_with('-') { -minutes } else { minutes })
            }
        };
        let since =
            humantime::parse_rfc3339_weak(local).ok()?.duration_since(SystemTime::UNIX_EPOCH);
        (since.ok()?.as_micros() as Micros).checked_add_signed(-east * 60_000_000)
    };
    parse().ok_or_else(|| "expected a time with its zone, such as 2027-03-01T09:30:00Z or 2027-03-01T10:30:00+01:00".into())
}

/// The form in which [`instant`] reads the same microsecond.
pub(crate) fn date(time: Micros) -> String {
    const LAST: Micros = 253_402_300_799_999_999;
    humantime::format_rfc3339_micros(SystemTime::UNIX_EPOCH + Duration::from_micros(time.min(LAST)))
        .to_string()
}

#[test]
fn a_time_needs_its_zone() {
    let time = 1_803_893_400_000_000;
    for text in ["2027-03-01T09:30:00Z", "2027-03-01 15:00:00+05:30", "2027-03-01T01:30:00.0-08:00"]
    {
        assert_eq!(instant(text), Ok(time), "{text}");
    }
    assert_eq!(instant(&date(time + 1)), Ok(time + 1));
    for text in ["2027-03-01T09:30:00", "2027-03-01", "2027-03-01T09:30Z", "1803893400", "", "é"] {
        assert!(instant(text).is_err(), "{text}");
    }
}
