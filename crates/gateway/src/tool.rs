//! Running another program to its end.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

const MAX_WAIT: Duration = Duration::from_secs(60);

/// This program. After an upgrade, that is the new one.
pub(crate) fn rushes() -> std::ffi::OsString {
    std::env::args_os().next().unwrap_or("rushes".into())
}

/// Returns what it printed. Secrets belong in `input`, as any local user can see arguments.
pub(crate) async fn run(command: &mut Command, input: &str) -> Result<String> {
    let name = command.as_std().get_program().display().to_string();
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut child =
        command.spawn().with_context(|| format!("cannot run {name}; is it installed?"))?;
    // One that ends without reading it will say why.
    _ = child.stdin.take().expect("it is piped").write_all(input.as_bytes()).await;
    let output = tokio::time::timeout(MAX_WAIT, child.wait_with_output()).await;
    let output = output.with_context(|| format!("{name} did not finish"))??;
    let [printed, complaint] =
        [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(output.status.success(), "{name} failed: {}", complaint.trim());
    Ok(printed.into_owned())
}
