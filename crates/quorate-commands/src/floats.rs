//! Floating-point arguments, as Redis reads and adds them.

use bytes::Bytes;
use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float, Round};

use crate::Reply;

/// Redis reads no longer number.
const LONGEST: usize = 5 * 1024 - 1;
/// `INCRBYFLOAT` keeps this many places after the point.
const PLACES: u32 = 17;

fn decimal(word: &[u8]) -> Option<(&str, f64)> {
    let text = str::from_utf8(word).ok()?;
    Some((text, text.parse().ok().filter(|number: &f64| !number.is_nan())?))
}

/// Whether a number is written with a digit other than 0, so that it is neither 0 nor an infinity.
fn has_magnitude(text: &str) -> bool {
    text.bytes()
        .take_while(|it| !it.eq_ignore_ascii_case(&b'e'))
        .any(|it| matches!(it, b'1'..=b'9'))
}

/// A score or a weight. One that is too large or too small for a double is refused.
pub(crate) fn double(word: &[u8]) -> Option<f64> {
    let (text, number) = decimal(word)?;
    (!(number == 0.0 || number.is_infinite()) || !has_magnitude(text)).then_some(number)
}

/// An end of a range of scores, which Redis reads less strictly.
pub(crate) fn bound(word: &[u8]) -> Option<f64> {
    if word.is_empty() { Some(0.0) } else { Some(decimal(word)?.1) }
}

/// The 80-bit number with which Redis on x86 adds, so that 0.1 and 0.2 make 0.3. It is done in software,
/// and gives the same digits on every machine.
#[derive(Clone, Copy)]
pub(crate) struct LongDouble(X87DoubleExtended);

impl LongDouble {
    pub(crate) fn parse(word: &[u8]) -> Option<Self> {
        let (text, rough) = decimal(word).filter(|_| word.len() <= LONGEST)?;
        if !has_magnitude(text) {
            let number = if rough == 0.0 { X87DoubleExtended::ZERO } else { Float::INFINITY };
            return Some(Self(number));
        }
        let number = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).ok()?.value;
        number.is_finite_non_zero().then_some(Self(number))
    }

    pub(crate) fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The sum as it is stored: rounded to [`PLACES`], with no exponent and no trailing zeros.
    pub(crate) fn sum(self, other: Self) -> Result<Bytes, Reply> {
        let sum = (self.0 + other.0).value;
        if !sum.is_finite() {
            return Err(Reply::error("increment would produce NaN or Infinity"));
        }
        let bits = sum.abs().to_bits();
        // The magnitude is the significand divided by 2 to the power of `shift`.
        let (significand, shift) = (bits & u128::from(u64::MAX), 16383 + 63 - (bits >> 64) as i32);
        let Ok(shift @ 1..) = u32::try_from(shift.min(127)) else {
            return Ok(format!("{sum:LONGEST$.LONGEST$}").into());
        };
        let (unit, half) = (10u128.pow(PLACES), 1 << (shift - 1));
        let exact = significand * unit;
        // A tie goes to the even neighbour.
        let scaled = (exact + half - 1 + (exact >> shift & 1)) >> shift;
        let sign = if sum.is_negative() && scaled > 0 { "-" } else { "" };
        let text = format!("{sign}{}.{:02$}", scaled / unit, scaled % unit, PLACES as usize);
        Ok(text.trim_end_matches('0').trim_end_matches('.').to_owned().into())
    }
}
