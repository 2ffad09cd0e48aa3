//! Reports, for people or as JSON, from one set of rows.

use anyhow::Result;
use rushes_terminal::{print_json, print_table};
use serde_json::Value;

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
        let cells = |row: &Value| Vec::from_iter(columns.iter().map(|column| cell(&row[column])));
        print_table(columns, rows.iter().map(cells))
    }
}

fn cell(value: &Value) -> String {
    let parts: Vec<_> = match value {
        Value::Null => return "-".into(),
        Value::Bool(flag) => return if *flag { "yes" } else { "no" }.into(),
        Value::Number(number) => return number.to_string(),
        Value::String(text) => return text.clone(),
        Value::Array(items) => items.iter().map(cell).collect(),
        Value::Object(fields) => {
            fields.iter().map(|(name, v)| format!("{name}: {}", cell(v))).collect()
        }
    };
    parts.join(", ")
}
