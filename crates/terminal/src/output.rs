//! Printing reports, in which other people's file names must not drive the terminal.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;
use tabwriter::TabWriter;

/// A reader that has seen enough, such as `head`, is no error.
pub fn print(text: &str) -> Result<()> {
    print_bytes(text.as_bytes())
}

pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    match io::stdout().write_all(bytes) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// As `println!`, which would panic on a full disk, but it returns what [`print`] does.
#[macro_export]
macro_rules! say {
    ($($arguments:tt)*) => { $crate::print(&(format!($($arguments)*) + "\n")) };
}

/// A line on standard error. If that fails too, there is nowhere left to say so.
pub fn complain(line: &str) {
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

/// Standard error, for logs. A node outlives a full disk or a closed pipe there.
pub struct Log;

impl Write for Log {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = escape_as_in_json(&String::from_utf8_lossy(event));
        let _ = io::stderr().write_all(text.as_bytes());
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn print_json(report: &impl Serialize) -> Result<()> {
    print(&(escape_as_in_json(&serde_json::to_string_pretty(report)?) + "\n"))
}

/// On one line.
pub fn json_line(report: &impl Serialize) -> Result<String> {
    Ok(escape_as_in_json(&serde_json::to_string(report)?))
}

/// JSON escapes only the control characters below a space, and terminals obey others too.
fn escape_as_in_json(text: &str) -> String {
    let escape = |c: char| match is_active(c) && c > ' ' {
        true => format!("\\u{:04x}", c as u32),
        false => c.into(),
    };
    text.chars().map(escape).collect()
}

/// Aligns the columns, and makes every cell [`inert`].
pub fn print_table<R: AsRef<[String]>>(
    headings: &[&str],
    rows: impl IntoIterator<Item = R>,
) -> Result<()> {
    let mut table = TabWriter::new(Vec::new());
    writeln!(table, "{}", headings.join("\t").to_uppercase())?;
    for row in rows {
        let cells: Vec<_> = row.as_ref().iter().map(|cell| inert(cell)).collect();
        writeln!(table, "{}", cells.join("\t"))?;
    }
    print(&String::from_utf8(table.into_inner()?)?)
}

/// Escapes whatever could drive a terminal, break a row or reorder a line.
pub fn inert(text: &str) -> String {
    let escape = |c: char| if is_active(c) { c.escape_default().to_string() } else { c.into() };
    text.chars().map(escape).collect()
}

fn is_active(c: char) -> bool {
    c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    #[test]
    fn n3_escapes_are_shown_and_ordinary_text_is_left_alone() {
        assert_eq!(super::inert("a\x1b[2J\n\u{9b}\u{202e}"), r"a\u{1b}[2J\n\u{9b}\u{202e}");
        assert_eq!(super::inert("Café 🎬 <b> \"x\""), "Café 🎬 <b> \"x\"");
    }
}
