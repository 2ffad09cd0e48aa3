//! Sizes, rates, durations and times as people type them. Each parser fits `clap`'s `value_parser`.

use std::time::Duration;

use bytesize::ByteSize;
use jiff::civil::{Date, DateTime, Time};
use jiff::{Timestamp, ToSpan, Zoned};

/// `2GiB`, `100 kb` or a bare number of bytes.
pub fn size(text: &str) -> Result<u64, String> {
    let size: Result<ByteSize, _> = text.trim().parse();
    size.map(|size| size.as_u64()).map_err(|_| format!("{text:?} is not a size, such as 2GiB"))
}

/// `1gbit`, `250 Mbps` or `20MB/s`. A capital B alone is a byte.
pub fn bits_per_second(text: &str) -> Result<u64, String> {
    let invalid = || format!("{text:?} is not a rate, such as 250mbit, 1gbit or 20MB/s");
    let text = text.trim();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).ok_or_else(invalid)?);
    let lower = unit.to_ascii_lowercase();
    let per_second = lower.strip_suffix("/s").or(lower.strip_suffix("ps"));
    let amount = per_second.unwrap_or(&lower);
    let (prefix, bits_each) = match amount.strip_suffix("bit").or(amount.strip_suffix("be")) {
        Some(prefix) => (prefix, 1.0),
        None => {
            let prefix = per_second.and_then(|it| it.strip_suffix('b')).ok_or_else(invalid)?;
            (prefix, if unit[prefix.len()..].starts_with('B') { 8.0 } else { 1.0 })
        }
    };
    let scale = bits_each * size(&format!("1{prefix}b")).map_err(|_| invalid())? as f64;
    let bits = number.trim().parse::<f64>().map_err(|_| invalid())? * scale;
    if bits >= 8.0 { Ok(bits as u64) } else { Err(invalid()) }
}

const MAX_DURATION_BYTES: usize = 100;
const MAX_DURATION_DIGITS: usize = 10;

/// `8h`, `90 minutes`, `1.5h` or `1h 30m`.
pub fn duration(text: &str) -> Result<Duration, String> {
    // The library panics on a sum that only just overflows, and these bounds keep well short of it.
    let mut numbers = text.split(|c: char| !c.is_ascii_digit() && !c.is_whitespace());
    let is_bounded = text.len() <= MAX_DURATION_BYTES
        && numbers.all(|it| it.matches(char::is_numeric).count() <= MAX_DURATION_DIGITS);
    // In lower case, because `30M` would otherwise be thirty months.
    let parsed = is_bounded.then(|| humantime::parse_duration(&text.trim().to_lowercase()).ok());
    parsed
        .flatten()
        .ok_or_else(|| format!("{text:?} is not a length of time, such as 90s, 45m or 8h"))
}

/// `03:00` is the next such time, and `2h` is two hours from now.
pub fn future_time(text: &str) -> Result<Timestamp, String> {
    time(text, &Zoned::now(), 1)
}

/// `14:30` is the last such time, and `2h` is two hours ago.
/// With whether it was counted back from now, and so is as wrong as this machine's clock.
pub fn past_time(text: &str) -> Result<(Timestamp, bool), String> {
    let (now, step) = (Zoned::now(), jiff::SignedDuration::from_nanos(1));
    let (meant, a_moment_later) = (time(text, &now, -1)?, time(text, &(&now + step), -1)?);
    Ok((meant, a_moment_later.duration_since(meant) == step))
}

/// `direction` is 1 to look forwards from `now`, and -1 to look back.
fn time(text: &str, now: &Zoned, direction: i32) -> Result<Timestamp, String> {
    let lower = text.trim().to_lowercase();
    let local =
        |time: DateTime| time.to_zoned(now.time_zone().clone()).ok().map(|time| time.timestamp());
    let on = |days: i32, clock: Time| {
        local(now.date().checked_add(days.days()).ok()?.to_datetime(clock))
    };
    let relative = |text: &str, direction: i32| {
        let span = jiff::SignedDuration::try_from(duration(text).ok()?).ok()?;
        now.timestamp().checked_add(span * direction).ok()
    };
    let named_day = |(name, days): (&str, i32)| match lower.strip_prefix(name)?.trim() {
        "" => on(days, Time::midnight()),
        clock => on(days, clock_time(clock)?),
    };
    let nearest = |clock| {
        let today = on(0, clock)?;
        if today.cmp(&now.timestamp()) as i32 == -direction {
            on(direction, clock)
        } else {
            Some(today)
        }
    };
    let parsed = (lower == "now")
        .then(|| now.timestamp())
        .or_else(|| text.trim().parse().ok())
        .or_else(|| local(text.trim().parse().ok()?))
        .or_else(|| local(text.trim().parse::<Date>().ok()?.into()))
        .or_else(|| {
            [("yesterday", -1), ("today", 0), ("tomorrow", 1)].into_iter().find_map(named_day)
        })
        .or_else(|| nearest(clock_time(&lower)?))
        .or_else(|| relative(lower.strip_suffix("ago")?, -1))
        .or_else(|| relative(lower.strip_prefix("in ")?, 1))
        .or_else(|| relative(&lower, direction));
    parsed.ok_or_else(|| {
        format!("{text:?} is not a time, such as 14:30, \"2027-01-31 14:30\" or \"2h ago\"")
    })
}

fn clock_time(text: &str) -> Option<Time> {
    let text = text.replace(' ', "");
    ["%H:%M", "%H:%M:%S", "%I:%M%p", "%I%p"]
        .into_iter()
        .find_map(|format| Time::strptime(format, &text).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_are_bits_unless_they_say_bytes() {
        for text in [
            "200mbit",
            " 0.2 Gbit/s",
            "200Mbps",
            "200Mb/s",
            "25MB/s",
            "25MBps",
            "25 MBPS",
            "0.2GbE",
        ] {
            assert_eq!(bits_per_second(text), Ok(200_000_000), "{text}");
        }
        for text in ["", "1", "gbit", "-1gbit", "0gbit", "1GB", "fast/s"] {
            assert!(bits_per_second(text).is_err(), "{text}");
        }
    }

    #[test]
    fn durations_need_a_unit_and_ignore_case() {
        for text in ["90m", "90M", "1.5h", "1H 30m", " 90 minutes"] {
            assert_eq!(duration(text), Ok(Duration::from_secs(5400)), "{text}");
        }
        assert!(duration("90").is_err());
        assert!(duration("18446744073709551615s 1000ms").is_err());
    }

    #[test]
    fn times_are_local_and_look_in_the_direction_of_their_command() {
        let now: Zoned = "2027-01-31T14:00+01:00[+01:00]".parse().unwrap();
        for (text, direction, expected) in [
            ("3:00", 1, "2027-02-01T02:00:00Z"),
            ("03:00", -1, "2027-01-31T02:00:00Z"),
            ("6 PM", -1, "2027-01-30T17:00:00Z"),
            ("Yesterday 9:30", 1, "2027-01-30T08:30:00Z"),
            ("2h", 1, "2027-01-31T15:00:00Z"),
            ("2h", -1, "2027-01-31T11:00:00Z"),
            ("2 hours ago", 1, "2027-01-31T11:00:00Z"),
            ("2027-01-02", -1, "2027-01-01T23:00:00Z"),
            ("2027-01-02 14:30", -1, "2027-01-02T13:30:00Z"),
            ("2027-01-02T14:30:05.25Z", -1, "2027-01-02T14:30:05.25Z"),
        ] {
            assert_eq!(time(text, &now, direction), Ok(expected.parse().unwrap()), "{text}");
        }
        for text in ["", "01/02/2027", "25:00", "soon", "1430"] {
            assert!(time(text, &now, 1).is_err(), "{text}");
        }
    }
}
