//! Reports, for people or as JSON, from one set of rows.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;
use tabwriter::TabWriter;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Each row is a JSON object. People see only `columns`.
    pub fn table(self, columns: &[&str], rows: impl IntoIterator<Item = Value>) -> Result<()> {
        let rows: Vec<_> = rows.into_iter().collect();
        if self.json {
            return print_json(&rows);
        }
        let mut table = TabWriter::new(Vec::new());
        writeln!(table, "{}", columns.join("\t").to_uppercase().replace('_', " "))?;
        for row in rows {
            let cells: Vec<_> = columns.iter().map(|column| cell(&row[column])).collect();
            writeln!(table, "{}", cells.join("\t"))?;
        }
        print(&table.into_inner()?)
    }
}

pub fn print_json(report: &impl Serialize) -> Result<()> {
    print(format!("{}\n", serde_json::to_string_pretty(report)?).as_bytes())
}

/// A reader that has seen enough, such as `head`, is no error.
fn print(bytes: &[u8]) -> Result<()> {
    match io::stdout().write_all(bytes) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

fn cell(value: &Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::Bool(flag) => if *flag { "yes" } else { "no" }.into(),
        Value::Number(number) => number.to_string(),
        Value::String(text) => inert(text),
        Value::Array(items) => items.iter().map(cell).collect::<Vec<_>>().join(", "),
        Value::Object(fields) => {
            let fields = fields.iter().map(|(name, value)| format!("{}: {}", inert(name), cell(value)));
            fields.collect::<Vec<_>>().join(", ")
        }
    }
}

/// Escapes whatever could drive a terminal or break a row.
fn inert(text: &str) -> String {
    let escape = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.into() };
    text.chars().map(escape).collect()
}
